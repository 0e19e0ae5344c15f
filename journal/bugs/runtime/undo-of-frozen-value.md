# A failed `tryCall` kept a write that it had frozen

- **Finder:** the `applications` tester, a model.
- **Script:** `applications/undo_fails_on_frozen_value`. It passed three times running after the fix.

## Symptom

A signature that a failed call had added and frozen was committed.

## Cause

The undo ignored a failed deletion, and could not redefine a frozen property.

## Fix

The engine makes the object extensible and configurable first. The undo then restores its properties, prototype and extensibility.

## Test

`freezing_and_sealing_are_undone` in `crates/script/tests/engine/try_call.rs`, seen to fail before the fix.
