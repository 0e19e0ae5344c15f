# A backup held calls of a hot object that the cluster aborted

**Found by** the `breakcore3` tester, a model, by reading what else can observe [a batch before it is chosen](../queries/query-sees-unchosen-batch.md). No release has the bug.
Script: `history/backup_holds_batch_that_recovery_aborts`.

**Symptom.** A backup succeeded, and its restore had 1,300 sales where the cluster had 1,284.

**Cause.** A leader [vouched for a cut](backup-with-aborted-attempt.md) as soon as it held no lock from before it. With the quorum of the participants, it releases
those locks before the entry that chooses the batches is committed. The command kept that answer, the leader died, and its successor aborted the batches with the directory.
The participants do not count such an abort as a reversal. The directory must close the stream after the cut: with a closure in the backup, the restore aborted them too.

**Fix.** A leader answers `Undecided` while the entry that decides a batch of an ended stream is not committed.

**Cost.** Just after a stream has ended with pending batches, a backup waits for one more commit.

**Other observers,** by reading. Calls, outcomes, messages and lists of dead letters wait for a later entry, a validation of reads waits as a query does, and the record
has only committed turns. An attempt outside a stream is applied only after its last acceptance is committed (`decide_after_commit`).

**Test.** `cut_is_undecided_until_the_entry_that_chooses_its_batches_is_committed`.
