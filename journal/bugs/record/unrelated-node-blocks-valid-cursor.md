# A stopped node without a witness blocked a valid cursor

[Epochs](../../decisions/record/cursor-epochs.md) have closed it.

**Finder:** the `disks8` tester, a model. **Script:** `clients/unrelated_node_blocks_valid_cursor`. It is a regression of [the check of digests](cursor-without-witness-nodes.md).

**Symptom:** all nodes of a cursor's witnesses got new disks while its follower was idle, so the cursor's last turn was gone. Another node then failed, and the follower got
`timeline_unavailable` for the 55 s that were observed.

**Cause:** the follower looks for that turn on every member, since a turn stays on former replicas.

**Why it stayed open:** no fix was built. Nothing records that the stopped node never had the timeline, and its copy of the turn could refute the cursor. Continuing without it would
exchange this wait for skipped turns after a rollback.
