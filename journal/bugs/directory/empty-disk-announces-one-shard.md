# A node with an empty disk announced one shard

**Found by** the end-to-end tests, when they ran on two shards.

**Symptom.** The directory planned a move of each of the node's replicas to its first shard and back. `/ready` was also 503 just after `cluster start` had returned.

**Cause.** A node announces an added shard only once the map lists that shard's disk, and until then repeats the map's count. An empty disk starts from the founding map, whose count is 1.
`cluster start` returned when the first shards had founded the cluster.

**Fix.** The node announces no other count than its own until its map is verified. For a new cluster, the command waits for all shards and their moves.
An earlier fix let the leader choose the count, but a leader of 0.4.0 would then use a shard before its registration.

**Tests.** `node_with_an_empty_disk_keeps_its_shard_count` and `new_cluster_starts_with_all_shards_ready`. There is no script.
