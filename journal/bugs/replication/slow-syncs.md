# A cluster whose disks were all slow stopped committing

Found by the `disks` tester, a model. The scripts are in `disks/`.

| Script | Syncs | Cause | Fix |
|---|---|---|---|
| `slow_syncs_starve_cross_vat_calls` | 0.8 s | Recovery aborted each attempt before its votes were durable | The timeouts of recoveries, attempts and reservations include the median node's sync time |
| `slow_syncs_prevent_elections` | 1.15 s | Each retry cancelled an election whose votes were being synced | After a vote or a handover, a replica neither starts nor supports another election for 5 sync times |
| `shared_slow_syncs_remove_all_leaders` | 1.6 s | Every sync counted as a stall | A stall also takes three times as long as the node's recent syncs |

Sync times are lower bounds in ticks. So they are zero for any ordinary disk and for a paused process, and no ordinary timeout changes.

**Rejected.** Comparing a stall with the peers' cannot tell two hung disks of three from two slow ones. A disk's own completed syncs can.
A single slow disk is still degraded, and hands over its leaderships.

**A wrong first version** only delayed the retries. In the simulator at 1.6 s, returning leaderships then never settled: the old leader
supported another campaign while the successor's vote was being synced.

**Cost.** The first sync above 1.25 s still passes for a stall, so leaders resign once. After a stall, the next is noticed up to three
times later, until some fast syncs have passed.

**Tests.** Both scenarios in `crates/simulator/tests/scenarios/slow_disks.rs`, with syncs of 0.8 to 4 s, failed before.
