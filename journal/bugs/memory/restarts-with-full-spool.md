# While the archive's spool was full, each restart admitted more log

**Found by** an independent tester, a model: `stress/restarts_with_full_spool_exceed_memory`.

**Symptom.** On nodes of 256 MiB whose archive had gone, each restart admitted about 20 MiB of log that no checkpoint could free. After eight restarts the nodes had passed their memory budget.

**Cause.** Writes may continue for `checkpoint_bytes` beside a running checkpoint of any size. The first checkpoint of a process covers all replayed log, so each start got that allowance again.

**Fix.** The sum of all log that waits for checkpoints has limits too, and a restart does not reset it. Above twice `max_uncheckpointed_bytes`, a node's timelines are backlogged.
Above three times, it accepts only the empty entries of elections and small entries of the directory. The limit of followers is higher, because the checkpoints of nodes stall at different points,
and a leader can have room while its followers have passed the first limit. Both end when the checkpoint finishes.

**First attempt.** It did not count the open batch, so a follower that caught up passed its limit by the leader's window of entries, 4 MiB in the test.

**Cost.** A node that replays more than twice the limit, as after a crash and a lower budget, refuses large calls until its first checkpoint has finished.

**Limit.** Each start still refills the reserve for small turns, which is 1/512 of the budget. Queries and outcome requests run on it. Followers did not accept such turns beyond their own limit, which was [a bug](../backup/full-spool-after-shard-change.md).

**Tests.** `restarts_of_all_nodes_admit_a_bounded_log_while_checkpoints_stall` and `restarts_of_a_follower_admit_a_bounded_log_while_its_checkpoints_stall`, which both failed before.
