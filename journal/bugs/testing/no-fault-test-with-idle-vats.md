# No fault test had idle vats

**Found by** a review of the history, by a model. It has no script.

**Symptom.** CI's process fault tests never had an idle vat, and [four manual runs](../../decisions/testing/testing-idle-vats-shards-and-recovery.md) with idle vats and shards failed `liveness`.

**Cause.** The load keeps every vat active.

**Fix.** The faults `kill-node-while-idle` and `kill-all-while-idle` pause the load until `status` shows one leader, the directory's, and fail if that never happens. The load resumes while a node is down.

**Test.** `promises_hold_with_idle_vats_on_shards`, on 5 nodes with 2 or 3 shards. It runs in CI.

**Its failures without CPU time.** It was ignored at first: two of three runs on 4 half-stolen cores, beside a build, had `timeline_unavailable` during the backup, under a backlog of over 80 s, and one backup timed out.
Idle vats are not the cause. `promises_hold_while_restarts_change_the_shard_counts` has the same load, nodes and backup without them, and fails in the same way. These are debug builds of 8a25e218:

| Cores | With idle vats | Without |
|---|---|---|
| 32 with a load average of 37 to 62, two runs at a time | 20 of 20 passed, in 31 to 38 s | Not run |
| 4 for four runs and a build | 2 of 2 passed | 2 of 2 passed |
| 1 for two runs, beside a build | 2 of 2 passed | Both had `timeline_unavailable` during a backup that timed out, after backlogs of 87 and 98 s |
| 1 for three runs, beside other work | All three failed `liveness` in the first fault, before any backup | Not run |

No check of safety failed. The product is unchanged. Only runs with at most half a core failed, and CI gives a fault test 8 cores.
