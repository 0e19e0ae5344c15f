# A migration committed the sequential value of a racing local variable

- **Finder:** the `races8` tester, a model. No release has the bug.
- **Script:** `applications/migration_commits_sequential_local_value`.
- **Symptom:** functions in `migrate` added a racing local sum to a running balance. The migration committed 67, where JavaScript gives 129. It had aborted before 306d5911.
- **Cause:** the [comparison with labels](shared-read-gets-sequential-value.md) records no access within an upgrade. Two executions without outputs were equal, which overrode the counts of local accesses.
- **Fix:** a strand within an upgrade makes the verdict `Unknown`, so the counts decide. Of the tester's 378 generated programs with a racing local value, 201 committed in a migration. Now 3 do, as in a6e7f8a.
- **Test:** `racing_local_value_aborts_a_migration` in `crates/script/tests/engine/reordered_writes.rs`.
- **What remains:** a race that only labels show, such as the last of several assignments, commits its sequential value in a migration. Labels within upgrades were not tried: a lost one would abort each use of the object.
