# The members of a replaced or destroyed index could not change, leave or be destroyed

- **Finder:** an independent tester, which is a model.
- **Scripts:** `open/backend/replaced_index_reference_freezes_members`.

## Symptom

After `rotate token --revoke-stored`, `joinIndex` and `leaveIndex` failed with `reference_revoked` although they got the current reference.

## Cause

Both deleted the old entries through the stored reference.

## Fix

A join writes through its argument. A leave tries the stored reference first, because 0.4.0 accepts any reference of the index there, and then its argument. A membership ends when a write finds the index destroyed.
A change through a revoked reference still aborts: skipping it would leave a wrong entry.

## Test

`a_member_joins_or_leaves_with_the_current_reference_of_its_index`, `a_member_outlasts_its_index` of `script/tests/engine/indexes.rs`, which failed without the fix.

## Cost

A change of entries runs in a `tryCall`. A `getRefStatus` before each write would have needed the row of the index before its entries, and so another round of fetches.
