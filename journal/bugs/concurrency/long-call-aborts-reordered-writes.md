# A long call aborted as a race

- **Finder:** the `programs4` tester, a model. [The trace of local state](local-variable-gets-sequential-value.md) had added the bug.
- **Script:** `applications/long_call_aborts_reordered_writes`.

**Symptom:** calls that took 0.4 to 1.9 s in 0.2.0 aborted with `unawaited_call` if their functions wrote ids, a `PersistentList` or a running balance out of order. They had no race on local state.

**Cause:** if the trace exceeds the limit on memory or CPU time, the schedules run again without it. Those executions counted all local state as different.

**Fix:** it counts as equal, unless two traced executions have already differed (`script/src/execution/races/trials.rs`). The effects are still compared, as before the trace existed.

**Test:** `reordered_writes::ids_and_balances_commit_although_their_trace_exceeds_the_heap_limit` failed without the fix.

**Costs:** such a call can commit the sequential value of a local variable on which its functions do race, which the README lists. The discarded traces take time too:
in single runs on a shared machine, a call with a reordered log took 1.8 s in 0.2.0, 5.6 s with untraced replays, and 16 s with the trace.
