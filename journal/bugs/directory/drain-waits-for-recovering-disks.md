# A drain or a repair waited for recovering disks that it did not need

A lead that a model had [found by reading](../../decisions/replication/replication-leads.md). It has no script.

**Symptom.** While two nodes of six ran on replaced disks, some timelines of a draining third got no destination. Nodes that host a lost timeline stay recovering, so that had no end.

**Cause.** The planner chose the nearest copyset, and only afterwards discarded goals with a recovering majority. The repair of a dead node uses the same code.

**Fix.** The choice of the copyset, and balancing, skip those copysets. If the plan still leaves a timeline on the draining node, `node drain` fails with that cause, and the drain resumes when the disks have recovered.

**Tests.** `drain_and_repair_avoid_copysets_with_a_recovering_majority` and `drain_fails_while_every_destination_has_a_recovering_majority`, both in `crates/directory`, failed before.
