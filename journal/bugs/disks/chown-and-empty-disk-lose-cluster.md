# A `chown -R` and one failed disk stopped the cluster

The `disks8` tester, a model, found it while testing [the check of a copy beside an empty disk](empty-disk-confirms-old-copy.md). The script is `replication/chown_and_empty_disk_lose_cluster`.

**Symptom.** `chown -R` ran on a running node's directory. When another node's disk later failed and the first restarted, every timeline stayed unavailable, in 3 of 3 runs. That check had caused it.

**Cause.** The boot marker's change time reveals a restore in place, but a change of owner or mode sets it too. The node became a copy at its next start, however much later.

**Fix.** The log's witness stores the marker's change time with each durable sequence. A start accepts that time too, if the inodes are unchanged. A restore after that sync sets another time,
and one before it leaves a log that ends before the witness. Clearing the copy flag now keeps the marker.

**Cost.** One `fstat` per sync, not measured, and 16 more bytes in the witness. A shorter witness is still read.

**Limit.** A change after the last sync, as on a stopped node, still marks a copy. A restore in place of the data and the witness, from a copy of the same run, leaves the same files.
`replication/current_copy_beside_empty_disk_stops_vats` shows that.

**Test.** `change_of_mode_before_the_last_sync_marks_no_copy_and_hides_none` in `crates/storage/tests/rollbacks.rs` fails without the fix.

**Superseded.** [One disk state](../../decisions/disks/disk-state.md) has since replaced these checks, and `vatline node accept-rollback` ends the outages.
