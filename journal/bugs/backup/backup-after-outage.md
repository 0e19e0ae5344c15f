# Does a backup just after an outage stall commits?

**The lead.** In two runs of `history/k1_thirty_node_plan`, commits stopped for 4 to 7 s with `timeline_unavailable` while a backup followed an outage.
The `record3` fixer, a model, had no logs of those runs.

**Not reproduced.** `backup/backup_after_outage_stalls_commits` starts a backup at six offsets around the end of a kill and of a pause, on 7 nodes.

| c47acfe, 12 outages each | Longest wait of a call after the nodes' return |
|---|---|
| With backups, which all succeeded | 0.1 to 0.3 s |
| Without | 0.1 to 0.4 s |

One run of the 30-node plan (c47acfe, seed 11) at a load average near 100 was inconclusive. Calls committed in every second of its two backups, at
times only 6, and their bursts of `timeline_unavailable` coincided with injected faults. Two thirds of all first answers were `overloaded`, the plan
timed out after 14 faults, and `availability` and `liveness` failed. The other checks passed.

**By reading,** a backup can delay answers only through [its holds](backup-call-order.md). A node that stays slow makes the first four time out, which
is 4 s in all, and the fifth lasts two of its round trips. That is the documented cost, and fits the duration, but was not shown to be the cause.
