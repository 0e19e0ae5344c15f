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
