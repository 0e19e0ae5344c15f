# A start without the volumes flagged intact disks as rolled back

**Found by** an independent tester, a model: `reproductions/unmounted_volumes_flag_false_rollback`. A regression of the fix of [mixed histories](recovery-mixes-histories.md), never released.

**Symptom.** The nodes started once with empty data directories, and then with their latest ones. Each warned of a rollback, and from then on every replica uploaded every entry, which tripled the archive's growth.

**Cause.** The node compared the ceiling of its disk with the fence of its last upload, which the empty disk had made.

**Fix.** Each object names the incarnation of its disk, in a report under a reserved timeline id. The comparison skips the series of other disks, unless they follow another accepted rollback,
as an accepted copy of this disk does. An object without that report counts as the disk's own.

**Cost.** About 20 bytes for each object. The report has the encoding of release 0.4.0, which ignores it. It is written at any cluster version, because an empty disk starts at version 1.

**Test.** `uploads_of_another_disk_prove_a_rollback_only_in_another_history`, which failed before.
