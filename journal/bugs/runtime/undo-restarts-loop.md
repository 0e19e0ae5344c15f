# A failed `tryCall` restarted its caller's loop

- **Finder:** the `applications` tester, a model.
- **Script:** `applications/undo_restarts_map_iteration`. It passed three times running after the fix.

## Symptom

A loop over a `Map` or `Set` of payees paid the first one twice after one payment failed.

## Cause

The undo cleared the collection and inserted its entries again. To a live iterator they were all new.

## Fix

The capture pins the engine's record of each entry, as an iterator does, and the undo revives those records in place (`patches/undo.patch`).

## Test

`an_undone_call_does_not_disturb_a_loop_of_its_caller` in `crates/script/tests/engine/try_call.rs`, seen to fail before the fix.

## Costs, limits and rejected options

Restoring only the difference would still reorder a deleted entry, and deleting the payee in the tried call is the common case. A pin costs one
object for each entry of a captured collection.
