# A recovery continued the backup of an abandoned history with an archive of the new one

**Found by** an independent tester, a model: `recovery_mixes_histories_from_new_archive`.

**Symptom.** All nodes returned to snapshots from before the last backup, and got a new `archive.location`, as the log advises. `restore --until latest` exited with 0 and had half of a transaction.

**Cause.** Only an earlier proof could expose a rollback, and those were in the old location. A proof with fewer entries than the backup counted, because it needed no entry of the archive.
The replay compared digests only for runs that went beyond the backup, and only if the cut did.

**Fix.** The backup itself is the earlier evidence.

| Entry index of a proof | Rule |
|---|---|
| Below the backup's | It proves nothing. If no series spans the backup's cut, it is the error of a rollback |
| Equal | The replay compares the digest of the run that ends there |
| Above | The next run must continue the backup's digest, as before |

The replay now runs whenever the printed time is later than the backup's, even if no entry has followed.

**Rejected.** An error for every lower proof above the cut would refuse intact archives: a backup can include the empty entry of an election between its cut and its seal, which a report of that period lacks.

**Tests.** `an_archive_that_began_after_a_rollback_does_not_continue_an_abandoned_backup` has a shorter, an equally long and a longer new history, and failed before.
`an_archive_that_ends_while_the_backup_is_taken_is_no_rollback` bounds the other side.
