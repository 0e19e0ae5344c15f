# A missing object from before the backup made a recovery return only the backup

**Found by** an independent tester, a model: `open/recovery/missing_object_before_backup_is_no_error`.

**Symptom.** `restore --until latest` exited with 0 and lacked all calls after the backup. With a damaged block just after the backup, the time that the error named failed too.

**Cause.** The object's absence invalidates its node's reports until the next full ones, but the defect was dated at the next object, and so seemed to precede the backup.
A recovery to the backup's own time still replayed the objects after it.

**Fix.** Each node has its own defect, which lasts while its reports are invalid. A cut at the backup reads no entry. Of several damaged blocks, the error names the earliest.

**Tests.** `a_missing_object_before_the_backup_is_an_error`, and the seeded `a_damaged_archive_is_whole_up_to_its_time_or_names_a_restorable_one`, which also recovers to each named time. Both failed before.
