# The spool of a node that had missed a rollback stopped all uploads to the new archive

**Finder:** an independent tester, a model. **Script:** `open/recent/abandoned_spool_stops_new_archive`. Release 0.4.0 has it too.

**Symptom.** After `accept-rollback --without 3`, a new `archive.location` and the return of node 3, every node logged "the archive has another history". `restore --until latest` lacked all later commits.

**Cause.** Node 3 uploaded the abandoned runs in its spool. Each uploader compares its runs with those of other histories, to refuse a location that was kept across a rollback.

**Fix.** A run whose object has a later history was uploaded after its own history had ended, so it says nothing about the location. The comparison ignores it on both sides, as a recovery does. Nothing is deleted.

| Other option | Verdict, on paper |
|---|---|
| Set the spool aside when the node learns of the rollback | It can have the last copy of turns from before the divergence, and a killed node spools its log again |
| Never compare two labeled histories | A kept location would mix them without a warning |
| Ignore objects without a fence | A node that reaches no peer reports fences too |

**Test.** `a_run_that_is_uploaded_after_its_history_has_ended_blocks_no_upload`, which failed before. A variant of the script with a node that was added after the copies passed once.

**A second form.** Another tester, a model, found that a flush defeats this: `open/recent/drain_uploads_abandoned_spool_to_new_archive`. An object ends at a change of history, and a drain or a half-full spool put the abandoned runs
into that object. Now no run is overdue while the spool has a file of a later history that the uploader has not taken. Each object takes at least one file, so the wait ends within the same flush.
The cost is that a recovery of the *earlier* history ignores these runs, as it did without a flush. `a_flush_uploads_no_run_as_current_if_the_spool_has_a_later_history` failed before.

**Limits, by reading.** A node that reaches the archive and no peer until its runs are due uploads them under the abandoned history, which still stops the uploads.
So does a flush before the node has spooled any capture of the new history.
`timeline turns` reads runs of all histories, so it fails at the abandoned turns, as before.
