# `archive prune` deleted the objects of a later history

**Found by** an independent tester, a model: `open/leads/prune_deletes_history_after_rollback`.

**Symptom.** A prune with a backup from before a rollback deleted objects that a later backup needed.

**Cause.** It compared only hybrid clocks, and the rollback had undone a jump of that clock.

**Fix.** An object is deleted only if its wall time precedes the backup too. Unlike a comparison of history ids, that also covers an undetected rollback. A wrong clock on the
backup's machine or on a node alone makes the command keep more.

**Test.** `pruning_keeps_the_objects_after_a_rollback_that_has_lowered_the_clock`, which failed before.
