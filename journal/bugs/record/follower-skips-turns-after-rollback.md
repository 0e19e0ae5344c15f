# After a return to old data directories, a follower skipped new turns

**Found by** the `operator4` tester, a model: `backup/follower_skips_turns_after_rollback`.

**Symptom.** After all nodes had returned to copies from one stop, a follower got 5 of 10 new calls, without an error.

**Cause.** Such a cluster keeps its id and uses turn indexes again, and a cursor had nothing else.

**Fix.** The follower does what a peer does to detect an old disk. With its turn counts, each node reports its boot and its number of synced log records.
The cursor keeps these witnesses, and each node checks its own against its boot history in every later survey. A node does neither before its peers have checked its disk.
The follower fails with `invalid_request` if two nodes report a rollback, or if one does and [none can confirm its witness](cursor-witnesses-of-absent-nodes.md).

**Rejected.** A digest for each position misses a timeline with equally many new turns unless every poll reads that turn, has no answer once the turn has expired,
and makes `skip_to_end` read a turn of each vat. Refusing a position beyond the end helps only until the timeline has as many turns again.

**Cost.** About 50 bytes for each node in a cursor. A cursor from after the copies is refused even if it covers no discarded turn. The commit path is unchanged.

**Limits.** A cursor of 0.2.0 has no witness until its next turn, and that release's libraries get none. A node remembers 64 boots.

**Restores** do not have the mistake: each gets a random cluster id, also with `--cluster-key`.

**Tests.** `a_rollback_of_all_nodes_invalidates_only_later_cursors`, and its namesake in `record.test.ts`, failed before the fix.
`a_cursor_survives_one_old_disk_and_no_restore` covers a false refusal, and the restore.
