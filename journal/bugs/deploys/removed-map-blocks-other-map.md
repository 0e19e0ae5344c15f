# Removing a map made entries of another unreadable

- **Finder:** the `programs` tester, a model.
- **Scripts:** `applications/removed_map_makes_other_map_unreadable`.
  Each passed three times running after the fix.

## Symptom

The stored value `Access.Read | Access.Write` failed with `invalid_value` after a deploy removed an unrelated map. It worked in 0.2.0.

## Cause

Each removed collection counted as moved into each remaining one, whose entries were then checked. A guard accepts only an enum's members.

## Fix

A collection counts as moved only if one migration names both fields.

## Test

`entries_are_checked_only_if_a_removed_collection_may_have_moved` in `crates/script/tests/engine/conversions.rs`, seen to fail without the fix.
