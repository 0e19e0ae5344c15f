# A snapshot replaced a refuted replica that had later commits

A lead of a model, which another reproduced in the deterministic tests of replication. It has no script, since the window is about one round trip.

**Symptom.** A node returned with an old copy that had 28 turns, and received a snapshot. The other two nodes were lost just then, and a salvage found 0 turns.

**Cause.** A snapshot ends at the sender's last checkpoint, and the later entries follow it. The recipient deleted its earlier replica when the snapshot was complete.
A removed replica whose node is added again went the same way.

**Fix.** If the recipient has entries after the snapshot's index, and the snapshot precedes the entry that added the new member, it answers `Outdated`. The sender then
takes a checkpoint and starts again. Every commit of the earlier replica precedes that entry, so the second snapshot has them all. Comparing only the
indexes would not end if the earlier replica had uncommitted entries, and its commit index lags.

**Cost.** Such a repair waits for one checkpoint of the sender.

**Not covered.** After an [undetected rollback](../disks/rolled-back-device.md), a timeline can continue without a commit. A replica that has it is then replaced like any other.

**Test.** `refuted_replica_is_not_replaced_by_an_older_snapshot` in `crates/replication/tests/cluster/backups.rs` failed before.
