# A disk from before the cluster grew led beside the real leaders

Found by the `replication` tester, a model, with `old_disk_serves_alone_after_growth` and `old_disk_leads_beside_real_leader`.

**Symptom.** Node 1 started on a copy from when it was the only node, and acknowledged increments 2, 3, ... after the cluster had
acknowledged 100. If it had been declared dead before, nobody ever objected.

**Cause.** A starting node waited only for the peers of its stored replicas, which were none. It also overwrote `known-members.json`
with the members of its old map, and witnesses travelled only between nodes that share a timeline.

**Fix.** Known members that the map lacks stay members, are asked for the map, and check the disk. A node that is the only voter of a
timeline asks all members. It needs an answer, and not just a timeout, from each that its map lacks, and from all if the directory is a copy.
A node sends its witnesses on every new connection to a former peer.

**Cost.** The copied directory of a node with unreplicated vats serves nothing until all other members run. If one of them proves it old,
those vats are reported as lost, where they used to continue from the old state; `--two-nodes` shows that.

**Test.** `disk_from_before_the_cluster_grew_never_leads` in `crates/directory/tests/cluster/disks.rs` failed before the change.
