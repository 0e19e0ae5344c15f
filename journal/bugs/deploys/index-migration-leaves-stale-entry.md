# A migration of an index that changed a member left a stale entry

- **Finder:** an independent tester, a model.
- **Script:** `migration_of_index_leaves_stale_entry`.

## Symptom

One deploy migrated a member and its index, whose `migrate` changed the member's key again. The index kept an entry for each of the two new keys.

## Cause

The member's update called `replaceEntries`, and the index migrated before that call ran. So the nested update preceded the outer one, which then wrote the outdated key.

## Fix

After the call, an update compares the membership with what it has written, and writes the difference. A repeated `joinIndex` changes the membership in place, so that the outer update sees it.

## Tests

`the_migration_of_an_index_can_change_the_member_whose_update_starts_it` in `crates/script/tests/engine/indexes.rs`. It failed without the fix.

## Costs and limits

Each write to an index has one more comparison of two references. The fix is in the bundle, so it needs a deploy.
