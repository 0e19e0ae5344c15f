# A refuted disk discarded replicas that had no other copy

Noticed by a model while it fixed `old-disk-leads-after-growth.md`, and shown with `refuted_disk_discards_only_copy`.

**Symptom.** One of two nodes lost its disk, and started on an earlier copy. Its peer proved the copy old. After a salvage, its vat
answered `object_destroyed`, although the copy had held all but the last commit.

**Cause.** A new incarnation dropped the metadata and the log entries of every replica, on the assumption that a leader would send them again.

**Fix.** Each replica with rows becomes `StoredReplica::Refuted`, both at the refutation and when its boot record is replayed. It takes no
part in replication, and stays until a new replica of the timeline replaces it. A salvage can read it if the timeline is lost. The rule
ignores the replica count, because the copies of three nodes can all refute each other.

**Rejected.** Serving the old state gives wrong answers. Stopping the node keeps the files, but no command could read them.

**Cost.** A new kind of replica metadata. The entries after the last checkpoint of a refuted replica stay in memory until it is replaced,
which never happens if the timeline has moved away.

**Same mistake.** See `returned-node-deletes-last-copy.md`.

**Tests.** `refuted_replica_is_kept_across_restarts_and_checkpoints` in `crates/replication/tests/cluster/backups.rs` and
`a_refuted_disk_keeps_its_only_copy_for_a_salvage` in `crates/cli/tests/end_to_end/salvage.rs` failed before the change.
