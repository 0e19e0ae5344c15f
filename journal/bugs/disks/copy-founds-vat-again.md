# A copied disk founded a vat a second time

Found by a model in the [audit of the durability rules](../../decisions/disks/durability-rules.md). It has no script.

**Symptom.** Nodes 1 and 2 created a vat and committed while its third founder was down. Node 2 returned with a copy from before the creation, and node 1 stayed down.
Nodes 2 and 3 created the vat again, empty, and elected a leader.

**Cause.** A copy waited only for the peers of the replicas that it had. If node 1 was not among them, the copy passed, and its lack of the replica counted as evidence.
The same evidence lets the directory abandon a spare, and a backup omit it.

**Fix.** A disk that was found to be a copy stores the nodes that have had the chance to object since (`replicator/copied_disk.rs`). It hosts a voter anew, by a creation or a
snapshot, only if all voters are among them, and calls a pending vat uncreated only if all founders are. Learners are exempt, so an ordinary move or repair does not wait.

**Rejected.** Awaiting all members as the copy awaits its peers would stop an existing replica whenever its timeline gains a node that is down.

**Cost.** A node value of a few bytes per peer. A former copy founds no vat with a node that is down and that it has not met since, [unless the vat is newer than the copy](former-copy-refuses-new-vat.md).

**Test.** `copy_from_before_a_creation_does_not_found_the_timeline_again` in `crates/replication/tests/cluster/disks.rs` failed before.
