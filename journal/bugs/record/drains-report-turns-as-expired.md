# Concurrent drains told followers to skip turns

**Finder:** the `clients3` tester, a model. **Script:** `clients/drains_report_turns_as_expired`.

**Symptom:** while the three nodes of some vats were drained at once, a follower got `record_expired` for turns that were readable seconds later. If the commands were
interrupted, the error stayed. Short drains did not show it: a new replica gets the turns since its leader's last checkpoint, and the command had copied the earlier ones.

**Cause:** the directory removed a node with its last replica, and readers ignore removed nodes. The command copied the rest of the record only afterwards.

**Fix:** the command sends `StartDrain`, which leaves the node a member. It sends `DrainNode` after the copy and the upload to the archive. The copy before the drain is gone.

Readers cannot ask removed nodes instead, since those can no longer confirm the operator's credential.

**Tests:** `a_drained_node_stays_a_member_until_its_turns_are_elsewhere`, which failed before, and `a_started_drain_removes_its_node_only_on_request`.

**Cost:** after an interrupted command the replicas still move, but the node stays `draining` until the command is repeated.
