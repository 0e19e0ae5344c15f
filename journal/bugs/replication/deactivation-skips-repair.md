# A vat that became idle kept two replicas

**Found by** 3 of 100,000 simulator seeds, on the [unreleased work](../../decisions/testing/unreleased-work.md).
Seed 770063940 of 0.4.0 (47dcc6f5) is the same bug: its trace has the deactivation of timeline 15 in the step of the heartbeat from the damaged disk.

**Cause.** When a node returns with an empty or old disk, each leader queues a step of its membership change for the next flush, and the idle replicas are compared with that node's.
A vat that became idle between the heartbeat and that flush got neither.

**Fix.** A leader with a queued step is not quiescent. Comparing each vat at its deactivation would cost a round trip for each.

**Test.** `deactivation_before_the_next_flush_does_not_skip_the_repair_of_an_empty_disk`. There is no script.
