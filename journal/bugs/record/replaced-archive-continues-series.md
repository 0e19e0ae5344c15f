# A replaced archive had no restorable point for up to 256 uploads

**Found by** an independent tester, a model: `open/recovery/replaced_archive_has_no_restorable_point`.

**Symptom.** After a quick `archive init --replace` and a new backup, a recovery failed with a missing object.

**Cause.** A node that had seen no failure continued its series, with changes to reports that only the lost archive had.

**Fix.** An upload first checks that the previous object of its series exists, and otherwise the node starts another series. Unlike a comparison of ids, that also covers a bucket that was emptied.

**Cost.** One `HEAD` request for each upload.

**Test.** `an_emptied_archive_gets_a_new_series`, which failed before.
