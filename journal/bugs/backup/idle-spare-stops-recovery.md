# A spare that was idle during a backup stopped every recovery at that backup

**Found by** an independent tester, a model: `idle_spare_stops_recovery_at_backup`. It was a regression of [the check against the backup](new-archive-continues-abandoned-backup.md), and in no release.

**Symptom.** `--until latest` exited with 0 and had only the backup. Every later `--until TIME` was refused.

**Cause.** The nodes report entry index 0 for a timeline without content. A backup has its real index if it reads an idle replica. The new check took each such proof as older than the backup.

**Fix.** The plan compares the proofs with index 0 if the backup's digest is 0. That also covers existing backups.

**Test.** `a_timeline_without_content_that_was_idle_during_the_backup_is_no_rollback` failed before.
