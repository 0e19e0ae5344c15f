# An old disk made a healthy node discard its replicas

Found by the `replication` tester, a model, under random faults, and repeated by `old_disk_refutes_healthy_node`.

**Symptom.** Copies of nodes 1 and 2 were saved, and all three disks were replaced in turn. Node 1 started on its copy and caught
up. When node 2 later started on its copy, node 1 discarded all of its replicas, and no timeline had a majority.

**Cause.** No peer remembered node 1's old incarnation, so it kept it. Its stale replicas were removed, and it received new ones.
Node 2's copy then proved that node 1's disk had lost a boot, on which no replica depended any more.

**Fix.** A node that learns at its start that it has run on another disk meanwhile forgets its earlier boots as soon as the last
replica from before is gone. Boot numbers now follow the wall clock, so the lost boots of the original count as earlier too.
The disk cannot simply take a new incarnation, because returning the original directories relies on their replicas.

**What remains.** If the node restarts before its stale replicas are gone, or its clock is behind the lost boot, a later objection
still discards all of its replicas.

**Test.** `old_disk_does_not_refute_a_node_whose_replicas_are_all_newer` in `crates/replication/tests/cluster/disks.rs` failed
before the change.
