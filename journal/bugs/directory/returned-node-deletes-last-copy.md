# A returned node deleted a removed replica that had become the last copy

Found by a model while it fixed `refuted-disk-discards-only-copy.md`, with `returned_node_deletes_last_copy`.

**Symptom.** A vat moved away from a stopped node, and then lost all three replicas. The operator started the stopped node for a salvage,
after which the vat answered `object_destroyed`.

**Cause.** The map, or a peer's tombstone, proves that the successors once had a copy. The node took that as proof that they still do.

**Fix.** Unless its live leader is a successor, a removed replica becomes `StoredReplica::Superseded`, which only a salvage reads.
The node probes the successors, and deletes the data when one answers that it hosts a replica with rows.

**Rejected.** Delaying the removal itself would let old disks go on voting under their old membership.

**Cost.** Two peer messages, a log record and a kind of replica metadata.

**Test.** `removed_replica_is_kept_until_a_successor_confirms_its_copy` in `crates/replication/tests/cluster/backups.rs` failed before the change.
