# A destroyed index refused the removal of its field, and of `Indexed`

- **Finder:** an independent tester, a model.
- **Script:** `destroyed_index_blocks_deploys`.

## Symptom

The dry run told the members of a destroyed index to call `leaveIndex`, which needs a reference that the application has usually dropped. Release 0.4.0 accepted the removal of `Indexed`.

## Cause

A membership ended only when an update had entries to write, and both checks preceded that.

## Fix

Each check reads the status of the index before it fails, and ignores a destroyed one.

## Tests

`a_destroyed_index_refuses_no_deploy` in `crates/script/tests/engine/indexes.rs`. It failed without the fix.
