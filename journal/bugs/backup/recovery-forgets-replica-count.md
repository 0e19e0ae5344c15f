# A recovery forgot a replica count that had changed after the backup

**Found by** an independent tester, a model: `open/recovery/recovery_forgets_replica_count`.

**Symptom.** A vat that an operator had given 5 replicas after the backup had 3 after `restore --until latest`.

**Cause.** The plan dropped the catalog's changes of the backup's timelines, and took a new timeline's count only from its first record.

**Fix.** Each timeline gets its last `requested_replica_count` within the cut.

**Test.** `a_recovery_has_the_replica_count_of_its_time`.
