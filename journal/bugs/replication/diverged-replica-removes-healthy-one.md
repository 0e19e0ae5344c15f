# The serials of a diverged replica removed or excluded healthy replicas

**Finder:** an independent tester, a model. **Scripts:** `shard_change_beside_diverged_replica_loses_leaders` and `emptied_diverged_node_gets_no_replicas`. Both also have a cause in the directory.

**Symptom.** Beside a [diverged replica](diverged-replicas-serve.md), a move between the shards of a healthy node left timelines without a leader. In the deterministic cluster, a node with an emptied disk stayed under-replicated.

**Cause.** Serials and membership versions of the two histories were compared as if they were of one.
- A conflict named the higher of the peer's serial and that of the local voter on its node. If the peer's was higher, the voter was not excluded, and the conflict outlasted the peer's disk and later excluded a healthy replica with that serial.
- The diverged replica answered a message for that voter with `Removed` and its own membership. The new replica on the other shard deleted itself, and the joint configuration had no majority.
- Its tombstone kept that serial and membership, so the timeline could not return to the node.

**Fix.** A conflict excludes both the voter and the peer. One with a serial that the local history has not assigned ends when that history reaches it, or when the peer's disk is lost.
A replica with a conflict reports no removal of another replica on its node, and a diverged one answers `Conflict`. If the directory discards it, its tombstone has no serial, like that of an abandoned history.

**Rejected.** Excluding every replica of the peer's node: a follower that has missed the repair would refuse the refilled replica as its leader, and both would record a false conflict.

**Cost.** The stored conflicts, which no release has, gain a field.

**Limit.** If the majority's history has removed the diverged replica's serial and added its node again, that replica obeys the removal. The later voter stays excluded until a move or an empty disk replaces it.

**Tests.** `majority_moves_between_shards_beside_a_diverged_replica`, `node_with_a_diverged_replica_is_refilled_after_its_disk_is_emptied` and `timeline_returns_to_the_node_of_a_discarded_replica_with_a_later_serial` failed before.
