# An empty disk confirmed an old copy with unreplicated vats

The `disks8` tester, a model, found it while testing [the check of a copy beside an empty disk](empty-disk-confirms-old-copy.md). The script is `replication/empty_disk_confirms_unreplicated_copy`.

**Symptom.** In a cluster of two, an old copy served without an acknowledged commit beside an empty disk, in 3 of 3 runs.

**Cause.** That check covered only other voters, and an unreplicated vat has none. The check at startup accepted any disk of a member.

**Fix.** The copy of a sole voter does not campaign until it has met the disk that its map has for each member. It logs the remedies, and counts as missing.

**Rejected.** Keeping the whole node from becoming ready also passed the script, but a salvage then could not read the directory.

**Cost.** A current copy beside an empty disk needs that disk or a salvage. `replication/unreplicated_copy_is_salvaged` tests the salvage. A member without a registered disk is not checked.

**Test.** `empty_disk_does_not_confirm_a_copy_with_unreplicated_vats` in `crates/directory/tests/cluster/disks.rs` fails without the fix.

## What remains

The `disks10` tester, a model, found these in the fix. No fix of them was attempted.

- `replication/empty_disk_confirms_copy_before_upgrade`: a map of 0.2.0 has no registered disks, so a copy from before the upgrade is not checked, and a commit is lost.
- `replication/unreplicated_copy_awaits_discarded_disk`, a regression: the copy awaits an empty disk that was registered briefly. Only the directory, which is on that copy, could register the
  returned original. Since fe87e60, the same steps also stop a cluster of three. The fix stays, because it prevents a silent loss. A salvage after this outage was not tried.

**Superseded.** [One disk state](../../decisions/disks/disk-state.md) has since replaced these checks, and `vatline node accept-rollback` ends the outages.
