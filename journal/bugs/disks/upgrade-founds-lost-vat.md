# After the upgrade from 0.1.0, replacement disks vouched for a lost vat

**Finder:** the `operator7` tester, a model. **Scripts:** `upgrade_founds_lost_vat_again` and `backup_after_upgrade_omits_lost_vat` in `backup/`.

**Symptom.** Two replicas of a vat restarted on empty directories under 0.1.0. After the upgrade, a backup without the third node succeeded and omitted the vat.
When that node lost its volume too, the vat started empty, and stayed so after the original directories had returned.

**Cause.** 0.1.0 registered no disks, so every disk with a map counted as its node's first, and its lack of a replica as proof that the vat had never started.
0.2.0 stored that conclusion.

**Fix.** The disk needs evidence from its replicas. It is the first if it is an initial member of the earliest timeline that the map still has its node found, or of an
earlier one, and has rejoined none that the node founded. Any other disk covers only the vats after its stored map, and none if it never fetched a map.
What 0.2.0 stored is checked in the same way, unless the directory's row names the disk as the first. No message has changed.

**Rejected.** Letting no disk of 0.1.0 cover an earlier vat. Each spare that had not started at an ordinary upgrade would be lost, and block backups.

**Cost.** That still happens to such a spare if most of its founders lack the evidence: they run on replacement disks, or were added and the earliest timeline that they found has not started.

**Limit, from reading.** 0.1.0 left no proof, so a disk can still pass for the first: if a spare that is older than the lost vat started only on the replacement disks, which
rejoined nothing, or if the original disks return exactly at the upgrade, after their replacements have founded vats. Neither was run.
The peers' witnesses [now refute both](returned-disks-found-vat-again.md).

**Tests.** `disk_of_an_earlier_release_without_replicas_covers_no_vat_of_its_map` in `hosting/registration.rs` fails without the fix. The test beside it covers the rule's cases.
`backup/upgrade_starts_pending_spares` upgrades clusters of both releases that were killed while they created vats, and then backs up and drains.
