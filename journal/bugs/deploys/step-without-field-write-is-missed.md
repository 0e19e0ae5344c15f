# An idle object misses a step that only calls or sends

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/step_without_field_write_is_missed`.

## Symptom

The missed step has only `await this.ledger.addAmount(7)` or a `send`. A write through a computed name, `this[key]`, is missed too.
The deploy is accepted. The ledger of an idle object gets 5, and that of a called one 12.

## Cause

`compare_skipped_version` in `bundle/src/schema/comparison.rs` compares only the statements that may change a named field.

## Fix

Each statement records whether it may use another object, or write through a variable or a computed name. Such a statement must run for an idle object too, in the same order, unless a statement for its version replaces it.

## Test

`a_step_that_names_no_changed_field_cannot_be_missed` in `crates/script/tests/engine/step_interactions.rs`, with the remedies.

## Costs and limits

A call that only reads counts too, so its removal needs a self-assignment. Releases 0.1.0 and 0.2.0 recorded no statements, so the removal of a call
from a version that only they deployed is not seen.
