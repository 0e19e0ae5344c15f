# A successor's older copy made a node delete the newest one

Found by the `followup` tester, a model, with `backup/stale_successor_deletes_newest_copy`.

**Symptom.** After the loss of a majority, starting one more surviving disk made the salvage lose a commit.

**Cause.** [A removed replica](returned-node-deletes-last-copy.md) was deleted as soon as any successor had rows, however old.

**Fix.** The probe names the end of the removed replica's log. A successor confirms only if it has applied an entry at or after that
position, and only when its own log is durable. The reply repeats the position, so a late one cannot release a later replica. Asking
whether the successor has applied the removal would not do: the removed replica can have committed entries after it.

**Test.** `successor_with_an_older_copy_does_not_release_a_removed_replica` in `crates/replication/tests/cluster/backups.rs` failed before.
