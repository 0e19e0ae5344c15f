# A removed replica discarded its last turns

**Found by** the `clients`, `backup` and `leads` testers, which are models: `clients/move_leaves_one_copy_of_turns`,
`backup/archive_loses_turns_after_move` and `leads/move_during_checkpoint_loses_turns`.

**Symptom.** After a move, up to 10 s of turns were on the old leader alone, or on no node if it was killed. The record answered
`record_expired`, and the archive had a gap.

**Cause.** Turns reach the record and the spool through a checkpoint job. `delete_replica` and `install_replica` dropped the entries
that no job had taken, and so did the replay of their log records. A snapshot carries no turns.

**Fix.** Both, and the replay, pass the committed entries to `DetachedRuns`, which the next job that truncates the log stores. The
commit index is logged before the removal, because the one in an entry's record lags. Readers see these runs until the job ends.
`node drain` waits for that checkpoint before it takes an empty spool as final, which can add a checkpoint interval.

**Tests.** `replication/tests/cluster/history.rs`, both of which failed before. The three scripts passed three times, as did `--archive` and `--drain`.

**Not changed.** A replica that was down while turns were committed, and catches up by a snapshot, never has them. A disk that turns
out to be old lost its uncheckpointed turns until [a later audit](../../decisions/disks/durability-rules.md).
