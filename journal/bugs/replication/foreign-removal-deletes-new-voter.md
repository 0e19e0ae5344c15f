# A replica of an abandoned history, with no known conflict, made a new voter delete itself

**Finder:** the developer who made [replicas refuse later members](later-member-overwrites-commits.md), a model, in 3 of 8 runs. **Script:** `shard_change_beside_diverged_replica_loses_leaders`.

**Symptom.** After a change of a healthy node's shard count, 2, 32 and 38 timelines stayed without a leader in three traced runs on saturated cores. It needs an `accept-rollback` of 0.4.0.

**Cause.** All six timelines that were examined had the same state. Their log on node 4 merely continued that of nodes 1 and 2, with a move that had added node 4 under serial 2, so the comparison had found no conflict.
The surviving history then added shard 1.1 under serial 2, and node 4 under serial 3. Node 4 answered a message for serial 3 with `Removed` and its own membership, which lacked both.
The replica on 1.1 deleted itself. With node 3 down, the joint configuration had no majority. [The earlier fix](diverged-replica-removes-healthy-one.md) covered only a replica that knows of a conflict.

**Fix.** Two rules reject what no single history can produce.
- A replica reports no removal of a later serial of its own node, because that serial is assigned only after its own removal.
- A replica ignores a removal with an earlier generation than its own addition.

**Cost.** None in one history, and no new format.

**Limit.** A removal is still obeyed if the other history has at least the same term and generation, and a higher serial on that node, and no conflict is known yet.

**The script** took one sample of `leaderless_timeline_count` while hundreds of moves went on. Each move has a moment without a leader, and so has each activation: 7 of 38 samples were above 0 with 6d5aa8e8 too.
It now samples for up to 20 s until the count is 0, which a timeline that has lost its majority never allows.

**Test.** `replica_of_another_history_without_a_known_conflict_removes_no_new_voter` failed before in both of its cases, one for each rule.
