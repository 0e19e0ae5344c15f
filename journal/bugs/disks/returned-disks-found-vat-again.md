# Disks that returned at the upgrade from 0.1.0 vouched for a vat of their replacements

**Finder:** independent testers, which are models. **Scripts:** `open/leads/upgrade_founds_vat_of_returned_disks_again` and `open/upgrade/backup_after_upgrade_omits_vat_of_returned_disks`.

**Symptom.** Two nodes of 0.1.0 founded a vat on empty directories, and got their original ones back at the upgrade. A backup without the third node omitted the vat. Without the third disk, it started empty.

**Cause.** An unregistered disk that was its node's first covered every vat, although the node can have run on a later disk.

**Fix.** 0.1.0 did leave evidence: each peer remembers the disks on which it has seen a node. A disk covers no vat from before its registration once a peer reports another one.
It covers a vat that its stored map lacked only after all peers have answered, each on the only disk that it is known to have had.

**Rejected.** Never covering the vats beyond the stored map. A cluster that was killed while it created vats would then have lost spares after an ordinary upgrade, and those block backups.

**Cost.** That still happens to such a spare if a disk was ever replaced among the peers of most founders. The end of the stored map is a new node value, which 0.4.0 ignores.

**Limit.** A vat that was in the stored map, and started only on the replacements, is still covered if no running peer has seen them. So is any vat on a disk that an earlier release has registered.

**Tests.** `inferred_coverage.rs` in the tests of `replication`.
