# An empty disk confirmed an old copy with unreplicated vats

The `disks8` tester, a model, found it while testing [the check of a copy beside an empty disk](bug-empty-disk-confirms-old-copy.md). The script is `replication/empty_disk_confirms_unreplicated_copy`.

**Symptom.** In a cluster of two, an old copy served without an acknowledged commit beside an empty disk, in 3 of 3 runs.

**Cause.** That check covered only other voters, and an unreplicated vat has none. The check at startup accepted any disk of a member.

**Fix.** The copy of a sole voter does not campaign until it has met the disk that its map has for each member. It logs the remedies, and counts as missing.

**Rejected.** Keeping the whole node from becoming ready also passed the script, but a salvage then could not read the directory.

**Cost.** A current copy beside an empty disk needs that disk or a salvage. `replication/unreplicated_copy_is_salvaged` tests the salvage. A member without a registered disk is not checked.

**Test.** `empty_disk_does_not_confirm_a_copy_with_unreplicated_vats` in `crates/directory/tests/cluster/disks.rs` fails without the fix.
