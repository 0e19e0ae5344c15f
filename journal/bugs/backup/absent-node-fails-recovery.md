# A node that had missed a rollback made every later backup unrecoverable

**Found by** an independent tester, a model: `open/leads/absent_node_fails_recovery_after_rollback`.

**Symptom.** While that node reached only the archive, `restore --until latest` asked for a later backup.

**Cause.** The plan took each object of another history for a rollback after the backup.

**Fix.** It ignores the first history, which empty disks have too, and each history with a series that ended before the backup. That needs no new field in the header.

**Test.** `only_a_later_history_is_an_error`, which failed before.
