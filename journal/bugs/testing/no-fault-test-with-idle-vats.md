# No fault test had idle vats

**Found by** a review of the history, by a model. It has no script.

**Symptom.** CI's process fault tests never had an idle vat, and [four manual runs](../../decisions/testing/testing-idle-vats-shards-and-recovery.md) with idle vats and shards failed `liveness`.

**Cause.** The load keeps every vat active.

**Fix.** The faults `kill-node-while-idle` and `kill-all-while-idle` pause the load until `status` shows one leader, the directory's, and fail if that never happens. The load resumes while a node is down.

**Test.** `promises_hold_with_idle_vats_on_shards`, on 5 nodes with 2 or 3 shards. It passed 5 of 5 runs alone, in 52 to 81 s, on 4 virtual cores with about half of their time stolen. In each, over 40% of the operations were first refused as `overloaded`.

**Open.** Of three runs at once on those cores, beside a build, two failed and the third was stopped. Both had `timeline_unavailable` during the backup, under a backlog of over 80 s, and in one the backup timed out. No check of safety failed.
A lack of CPU time is the likely cause, but no run without idle vats was compared. The test is ignored until it has passed 20 runs.
