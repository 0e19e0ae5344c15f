# The executions with labels took a large call past the watchdog

- **Finder:** the `races8` tester, a model. No release has the bug.
- **Script:** `applications/label_executions_exceed_watchdog`. Its result depends on the speed of the machine.
- **Symptom:** a call whose 40,000 functions share a cache and record a running balance had no outcome for 120 s, and the node abandoned three threads. a6e7f8a committed it in 20 to 22 s.
- **Cause:** each execution with [labels](shared-read-gets-sequential-value.md) had its own CPU limit, but the watchdog's 30 s cover all executions of a call.
- **Fix:** none starts once the replays have used `Limits::label_timeout`, 10 s of CPU time. The counts then decide.
- **Test:** `only_counts_decide_after_label_timeout` in `crates/script/tests/engine/reordered_writes.rs`.
- **What remains:** in such a call, a race that only labels show commits its sequential value. The other replays have no common limit: with `ITERATION_COUNT=700`, the tester saw a6e7f8a abandon two threads and commit after 95 s.
