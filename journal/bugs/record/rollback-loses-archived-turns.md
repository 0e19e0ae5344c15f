# A return to old data directories lost the new turns of the archive

The `operator4` tester, a model, found it. The script is `backup/rolled_back_cluster_loses_archived_turns`.

**Symptom.** After all nodes had returned to copies from one stop, the archive had 30 discarded calls and none of the 10 new ones.
`timeline turns --archive` succeeded, and the spools were empty.

**Cause.** Such a cluster keeps its id and uses entry indexes again. An upload skipped each run whose indexes the archive had.

**Fix.** An upload compares the digest of the last entry that it shares with each listed object. On a difference it fails, keeps the spool, and asks
for a new `archive.location`; the script applies that remedy. Old data needs a restart, so the comparisons end once the spool has matched the end of the archive.

Uploading both histories was rejected: readers choose objects by index, and would still get the discarded one.

**Cost.** After a start, a node downloads the objects that overlap or adjoin its first uploads. It was not measured.

**Limit.** An object that cannot be read is only logged, since damage or write-only credentials would otherwise block all uploads.

**Test.** `a_run_stays_in_the_spool_if_the_archive_has_another_history` failed before the fix.

Followers of the record had [the same mistake](follower-skips-turns-after-rollback.md).

## After an undetected rollback

Uploads per node replaced the comparison after each start by one after an accepted rollback. So whole machines that returned to snapshots mixed two histories in the archive again.

| Option | Verdict |
|---|---|
| Compare the first run of each timeline after every start | By reading, a listing and a download for each timeline, one after the other, while the restorable point waits |
| A file with the number of the last upload | Two more syncs for each upload |
| Refuse all uploads once the disk is known to be old | A rollback that lost no turn would fill the spool, and stop writes |
| Compare only if the node's last upload has a fence above the ceiling that the disk had at the start | Chosen. An uploaded fence is already durable, so this costs one read for each start |

The file `archive-spool/rolled-back` keeps the result for the disk's incarnation and the location. Until one of them changes, the node also drops no run because a peer has uploaded its indexes.

**Limits.** A node that uploaded nothing after its snapshot cannot tell, and neither can one that restarts again before it has reached the archive.

**Tests.** `a_divergent_run_stays_in_the_spool_without_an_accepted_rollback`, and `an_undetected_rollback_uploads_no_divergent_turn` on a real node.
