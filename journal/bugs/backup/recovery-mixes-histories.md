# After an undetected rollback, a recovery returned the abandoned history

**Found by** an independent tester, a model: `open/upgrade/recovery_mixes_histories_after_volume_rollback`. Release 0.3.0 refused such uploads.

**Symptom.** All nodes returned to snapshots of their volumes. Uploads went on, and `restore --until latest` exited with 0 and had none of the later commits.

**Cause.** Uploads per node compared their runs with the archive only after an accepted rollback. The replay took the run that reached furthest, and skipped those that overlapped it.

**Fix.** A node compares its runs if its last upload has a fence above the ceiling that its disk had at the start. An uploaded fence is durable, so that proves lost writes.
`archive-spool/rolled-back` keeps the result for the disk's incarnation and the location.

| Other option | Verdict |
|---|---|
| Compare the first run of each timeline after every start | By reading, a listing and a download for each timeline, one after the other, while the restorable point waits |
| A file with the number of the last upload | Two more syncs for each upload |
| Refuse all uploads once the disk is known to be old | A rollback that lost no turn would fill the spool, and stop writes |

A node cannot tell if it uploaded nothing after its snapshot, or restarts again before it has reached the archive. So the recovery checks by itself: it ends before a majority that reports a lower entry index than an earlier one,
and it compares the digests of overlapping runs in the order of their uploads. Either error names the time before the rollback, which stays restorable.

**Tests.** `a_divergent_run_stays_in_the_spool_without_an_accepted_rollback`, which was an expected failure, `a_recovery_fails_after_an_undetected_rollback_and_not_before_it`, which failed before, and
`an_undetected_rollback_uploads_no_divergent_turn` on a real node.
