# The test of a drain's upload failed now and then, and a drain could leave entries behind

**Found by** CI, and the gap by a model that read the history of the release.

**Symptom.** `a_drain_returns_when_the_node_has_uploaded_its_turns` found one file in `archive-spool` after the drain.

**Cause.** The test was wrong. A node spools a file before every checkpoint, also without a replica, and its removal from the map causes a checkpoint just before
its stop. In 40 drains on one core, 3 left a file, of 73 or 74 bytes: an index without a run.

Two real gaps lay beside it. The command waited for a checkpoint only while the node had uncheckpointed turns, but a recovery also needs entries without a turn, such as
the directory's. So draining a sole replica left a gap in the archive. And it requested that checkpoint only of the node's first shard.

**Fix.** The test requires that the spool has a run before the drain, and none after it. A removed replica's run counts as at least one in `uncheckpointed_turn_count`, so the
command of 0.4.0 and the removal of a shard wait for it too. The command requests the checkpoint of every shard.

**Tests.** `a_drain_returns_when_the_node_has_uploaded_its_entries_without_turns` failed 3 of 3 times before. `drain_takes_the_replicas_and_the_record_of_every_shard` now has no periodic checkpoint.
