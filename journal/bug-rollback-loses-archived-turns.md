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

## Followers

`backup/follower_skips_turns_after_rollback` is open: the follower got 5 of 10 new calls, without an error. No fix was built.

- Refusing a position beyond the end helps only until the timeline has as many turns again, as it has in the script.
- The nodes cannot reliably choose a new id, because the witness can go back with the data.
- A fix exists: a digest beside each position, which the node checks against the turn at that index. It changes the cursor's format, the page request
  and both clients, and needs a rule for a turn that has expired. That was too large to test in this release.
