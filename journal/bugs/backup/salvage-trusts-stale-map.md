# A salvage through a returned old node ignored the node that had every commit

Found by the `operator` tester, a model, with `salvage_trusts_stale_map`.

**Symptom.** Node 4 replaced node 1, nodes 2 and 3 were lost, and the operator started the disk of node 1. The salvage succeeded with
10 of 114 timelines, at their state from before node 1 failed.

**Cause.** The command took the status, the catalog and the members from any node, and compared no versions. Node 1 stayed stale,
because it knew only lost nodes, and gossip never went to a dead member.

**Fix.** A salvage asks the seeds, and the members of each newer map, for their map's version, and reads from a node with the highest.
It starts again if a pinned node has a higher one. The search for partial transactions finds its nodes in the same way. Each node
also sends its version to one dead member per second, which covers a `client.json` that is as old as the returned disk.

**Cost.** A salvage waits for unreachable nodes twice more. Every node tries to connect to the dead members.

**Limit.** The command cannot find a survivor that neither its seeds nor any reachable node has heard of.

**Tests.** `a_salvage_through_a_stale_node_uses_the_latest_map` and `a_dead_node_that_knows_only_lost_nodes_receives_the_map` in
`crates/cli/tests/end_to_end/salvage.rs` failed before the change.
