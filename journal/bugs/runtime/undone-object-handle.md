# `this` of an undone call denoted another object

- **Finder:** the `applications` tester, a model.
- **Script:** `applications/undone_call_dangling_this`. It passed three times running after the fix.

## Symptom

A listener that a library retained credited an unrelated account, or ended each leader in turn.

## Cause

A handle is an index into the execution's instances, which the undo truncated and then reused.

## Fix

Undone instances keep their indexes. Any use of one, or of its counters and collections, aborts with `invalid_value`.

## Test

`an_object_of_an_undone_call_denotes_no_other_object` in `crates/script/tests/engine/library_state.rs`, seen to fail before the fix.
