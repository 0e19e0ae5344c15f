# An emptied node got no replica of a timeline whose move a rollback had undone

**Finder:** an independent tester, a model. **Script:** `emptied_diverged_node_gets_no_replicas`.

**Symptom.** A node with [diverged replicas](diverged-replicas-serve.md) restarted with an empty disk. Those timelines kept two copies, `status` named no cause, and the node failed `/ready` for good.

**Cause.** A trace on real processes showed that in all 433 such timelines the majority had the membership from before a drain: nodes 1, 2 and 3, at generation 0. The map had that move as finished, with nodes 1, 2 and 4.
A leader replaces only the replicas of its members, and the directory passes a destination on only while the map has a move. So nothing added node 4.
This release's `accept-rollback` can leave the same state, if the only replica that knew of the move is lost and the map is not.

**Fix.** While a disk is recovering, each node compares the assignments that name it with its own replicas (`hosting/undone_moves.rs`). If a replica lacks the last move, the node activates the timeline, and the leader repeats the move with the map's generation.
The script also needs the [fix of the conflicts](diverged-replica-removes-healthy-one.md), because the new member gets the serial of the diverged replica.

**Rejected.** Repeating every undone move. A node that has kept its disk can hold a replica of the abandoned history with the serial of the new member, and would acknowledge entries from its own log until the next comparison of digests.

**Cost.** While a disk is recovering, each shard examines 4,096 assignments every 250 ms. There is no new message or format.

**Limit.** If the undone move added a node that has kept its disk, the timeline stays under-replicated until a move or a drain.
In 2 of 8 runs of a variant without calls, one timeline stayed under-replicated. In the run that was traced, node 1 disagreed with nodes 2 and 4, so emptying node 4 left no majority that agreed, and the timeline stopped.
`status` had not named node 1, whose membership counts the drained node 3 as agreeing. [It now does](later-member-overwrites-commits.md).

**Test.** `emptied_disk_gets_a_vat_whose_move_to_it_was_rolled_back` in the directory crate failed before.
