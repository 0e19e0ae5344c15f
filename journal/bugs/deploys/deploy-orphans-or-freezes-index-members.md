# A deploy left the entries of a former member, or made a member unusable

- **Finder:** an independent tester, which is a model.
- **Scripts:** `open/backend/deploy_orphans_index_entries`, `open/leads/member_joining_during_deploy_never_upgrades`.

## Symptom

After a class stopped extending `Indexed`, its entries stayed for ever. An object that joined during the dry run of a deploy that removed the indexed field could never be upgraded, and so could not leave.

## Cause

Only the new class was asked to update the entries, and its check for a missing field was the same in a dry run and in a real upgrade.

## Fix

A dry run refuses, and a real upgrade makes the index agree. The engine passes the removed fields to `_updateIndexes` only in a dry run, so a field that becomes an accessor is refused too.
If the conversion removes `indexMemberships`, the engine itself refuses a member, or deletes its entries.

## Test

`a_deploy_that_takes_an_indexed_field_from_a_member_is_refused_and_leaves_no_entry_without_a_dry_run` of `script/tests/engine/indexes.rs`, which failed without the fix.

## Cost

Each update of a member allocates one empty array. The entries of an unchecked former member remain if its reference to the index has been revoked too.
