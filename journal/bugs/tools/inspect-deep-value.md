# `inspect` failed on a deeply nested field

**Finder:** the `gateway` tester, a model, with [another bug](../secrets/nested-field-blocks-rotation.md). It has no script.

**Symptom.** One field of 99 nested arrays or 42 nested maps made the whole object unreadable to `inspect` and the console.

**Cause.** The description adds up to three levels to a value's 100, and a map takes three of the 127 levels that `serde_json` parses.

**Fix.** A field or an entry with more than 39 levels is described by its JSON as a string. Its references are ids, not tokens. Raising both limits
would have changed each parser that the description passes.

**Test.** `inspect_describes_values_of_any_legal_depth` in `crates/script/tests/engine/fields.rs`, seen to fail without the fix.
