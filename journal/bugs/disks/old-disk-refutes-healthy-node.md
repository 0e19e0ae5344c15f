# An old disk made a healthy node discard its replicas

Found by the `replication` tester, a model, under random faults, and repeated by `old_disk_refutes_healthy_node`.

**Symptom.** Copies of nodes 1 and 2 were saved, and all three disks were replaced in turn. Node 1 started on its copy and caught
up. When node 2 later started on its copy, node 1 discarded all of its replicas, and no timeline had a majority.

**Cause.** No peer remembered node 1's old incarnation, so it kept it. Its stale replicas were removed, and it received new ones.
Node 2's copy then proved that node 1's disk had lost a boot, on which no replica depended any more.

**Fix.** A node that learns at its start that it has run on another disk meanwhile forgets its earlier boots as soon as the last
replica from before is gone. Boot numbers now follow the wall clock, so the lost boots of the original count as earlier too.
The disk cannot simply take a new incarnation, because returning the original directories relies on their replicas.

**Two remainders.** The `remainders` tester, a model, showed that a later objection still discarded everything if the node restarted
before its stale replicas were gone (`old_disk_refutes_node_that_restarted_early`), or if its clock was behind the lost boot
(`old_disk_refutes_node_whose_clock_is_behind`).

The return and the replicas from before it are now stored, before any peer can forget the other disk. Half of a boot's id is a
*lineage*, which boots inherit and a return changes. A witness with one of the disk's earlier lineages cannot descend from the return,
whatever its number. An unknown lineage can, so there the boot numbers still decide, and an error is on the side of refuting.

Hosting the old replicas under the old incarnation and new ones under another would be exact, but peers would have to witness both.

**Tests.** The three tests `old_disk_does_not_refute_a_node_*` in `crates/replication/tests/cluster/disks.rs` each failed before their change.

Since [one disk state](../../decisions/disks/disk-state.md), a detected copy starts a new incarnation. Lineages remain for old disks that pass every local check, and the tests run both kinds.
