# The start of a snapshot deleted the replica that it would replace

Found by the `followup` tester, a model, with `backup/unfinished_snapshot_deletes_last_copy`.

**Symptom.** Two nodes were lost while they sent a snapshot to the third. The salvage had nothing of the vat, instead of its older state.

**Cause.** We had [judged](../../decisions/disks/replica-identity.md#snapshots) the rows of a replica that cannot be elected to be worthless. A salvage needs them.

**Fix.** The state store has two slots for each timeline, under its id and under its id plus 2^31. A snapshot fills the slot that the
previous replica does not use, and one log record switches over. Until then the previous replica is kept like a refuted one. That
covers an old disk, a removed replica and a follower that is merely behind. The slot replaces `has_rows` with the same encoding. A new
kind of record begins a snapshot, because after that of 0.2.0 the old rows may already be gone.

**Rejected.** Copying the old rows aside blocks the checkpoint thread for the size of the vat. Swapping slots inside the store would
have to be atomic with a log record.

**Cost.** A node has both copies of a vat on its disk during a snapshot.

**Test.** `replica_is_kept_until_the_snapshot_that_replaces_it_is_complete` in `crates/replication/tests/cluster/backups.rs` failed before.
Every test of that crate now also checks that the unused slot ends empty.
