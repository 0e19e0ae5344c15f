# A harmless local flag in a migration aborted the call that started it

- **Finder:** the `races8` tester, a model. No release has the bug.
- **Script:** `applications/harmless_race_aborts_migration`.
- **Symptom:** functions in `migrate` recorded running balances out of order and set a local flag. The call that returned those balances failed with `unawaited_call`.
- **Cause:** accesses within an upgrade get no [labels](shared-read-gets-sequential-value.md), so the balances in the result were compared by value, and local state was blamed for the difference.
- **Fix:** [the counts alone decide](migration-commits-sequential-local-value.md) if an upgrade has strands.
- **Test:** `harmless_local_race_in_a_migration_commits` in `crates/script/tests/engine/reordered_writes.rs`.
