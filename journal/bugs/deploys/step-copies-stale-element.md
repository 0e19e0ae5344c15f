# A copy of a stale element counted as its replacement

- **Finder:** a lead of the `deploys4` tester, reproduced by the `leads4` tester. Both are models.
- **Script:** `applications/step_copies_stale_element`, also with `--json`, `--spread` and `--collection`.

**Symptom:** after a rollback, a step copied an element, recomputed one property, and stored the copy. The newer code read a sum of 50 instead of 60.
A spread within a plain value already aborted. In a `PersistentMap` it did not.

**Cause:** `structuredClone` and JSON dropped [the marks](step-skips-write-into-stale-object.md#marks), and any `set` of an entry counted as recomputing all of it.

**Fix:** `script/src/execution/stored_copies.rs` gives a clone the marks of its source. The result of `JSON.stringify` has a mark by which `JSON.parse` finds them.
An entry of a stale collection is marked when the migration reads it, and searched when the migration writes it.

**Test:** `conversions::a_copy_of_a_stale_element_does_not_replace_it`. It failed without the fix. It also runs the remedy, and steps that recompute an entry in two passes.

**Costs:** `JSON.parse` and `JSON.stringify` of an object make one more native call, which was not measured. A step that keeps a part of a stale entry on purpose needs the self-assignment.

A computation still counts as a write, also if it starts from the stale value, as `sum += 0` or a reviver does. The engine cannot know which inputs a step may use.
