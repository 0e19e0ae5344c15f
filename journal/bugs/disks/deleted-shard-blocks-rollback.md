# A deleted surplus shard made its node count as unreachable

**Finder:** an independent tester, a model. **Script:** `open/replication/deleted_surplus_shard_blocks_accept_rollback`.

**Symptom.** After a lowered shard count and a move of all directories, `status` reported 0 of 3 running nodes as reachable, and `node accept-rollback` could not run.

**Cause.** A host deletes an empty surplus shard when it starts. Only the directory can lower the count in the map, and a node was reachable only if every shard of the map answered.

**Fix.** If a host answers, the status omits its last silent surplus shards to which the map assigns nothing.

**Rejected.** Sending the host's count in its answer. That is a new peer message, which a cluster could use only after `upgrade finalize`.

**Limit.** A node whose disk was emptied, and which starts with fewer shards while the directory has no majority, still counts as unreachable. It has no data, so `--without` loses nothing.

**Test.** `a_deleted_surplus_shard_does_not_make_its_node_unreachable`.
