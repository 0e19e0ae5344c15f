# A vat that was created while a node was down needed both other nodes

Found by the `replication` tester, a model, with `new_vat_needs_both_founders`.

**Symptom.** On three nodes, a vat was created without node 3. Node 1 failed for good, and node 3 returned. The vat stayed
unavailable, and the drain of node 1 never ended.

**Cause.** Founding needed an answer from every founder, to learn its disk. So the directory founded the vat with two voters, and
added the third through a move, which needs both.

**Fix.** The map now [names the founding disks](../disks/returned-directories-lose-new-vats.md), so every node derives the same initial
membership. A majority founds the vat, and the absent node is a voter from the start. The same holds for five replicas.

Other ways to get two voters were [fixed later](../replication/two-voters.md).

**Test.** `vat_that_was_created_without_one_node_survives_the_loss_of_another` in `crates/directory/tests/cluster/disks.rs` failed
before the change.
