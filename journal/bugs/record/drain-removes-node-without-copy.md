# A drain removed a running node without its record

**Finder:** the `review3` reviewer, a model, by reading. **Script:** `clients/drain_removes_node_without_copy`.

**Symptom:** a node was paused for the first 15 s of its drain. The command removed it, and a follower got `record_expired` for a turn that only this node had.

**Cause:** the command tried the copy once, and took any failure for a dead node: a timeout of 3 s, or a recipient that could not write. The upload of the
archive's spool had the same mistake. A removal is final, so the advice to keep the data directory recovered nothing.

**Fix:** the command repeats the copy and the upload for 30 s. It then fails if the node has answered at any time since the command began, and leaves it a member.
`--discard-record` is the remedy for a record that can never be copied. Without it, a compromised node could prevent its own removal.

**Remains:** a node that is silent for the whole command, and for at least 30 s, is removed, and the command says that its turns were not copied. That is the
documented drain of a machine that is gone, and no timeout tells it from a longer pause. No file is deleted, and the manual says how to give the record to another node.
`segment_files_of_a_removed_node_are_read_under_the_documented_name` and the script's `--silent` test that.

**Cost:** the drain of a stopped node that is not yet `dead` takes at least 30 s. A first version counted those from the first failed copy, and exceeded the 40 s of
`replication/new_vat_needs_both_founders`. That script now passes, and no test in CI checks the duration. That change [had a bug](../directory/drain-ignores-answers-during-moves.md).

**Tests:** `a_drain_repeats_a_failed_copy_of_the_record` and `a_drain_removes_a_running_node_without_its_record_only_on_request`. Both fail without the fix.
