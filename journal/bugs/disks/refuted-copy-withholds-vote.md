# A node whose copied disk had proved old never voted for a repaired vat

Found by the `break-storage` tester, a model, with `replication/refuted_copy_withholds_vote`.

**Symptom.** A node started on an old copy of its directory, and the leader failed during the repair. The node got its snapshot from the
other follower, and the vat still stayed unavailable.

**Cause.** The replicas of a copy wait for all other voters, and since [snapshots need no leader](../replication/two-voters.md), so does one that a
snapshot creates. A tick ends that state once no replica is waiting. After a refutation, the first snapshot usually began before that tick.

**Fix.** The refutation itself ends the state. The new incarnation is random, so the original disk cannot have had its replicas. The record
follows the one of the new boot, so a crash between them keeps the stricter state.

**Test.** `leader_can_fail_while_it_replaces_an_old_copy` in `crates/replication/tests/cluster/third_voter.rs` failed before.
