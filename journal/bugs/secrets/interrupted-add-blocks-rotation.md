# An interrupted `node add` blocked rotations of the certificates

**Found by** the `breakops3` tester, a model: `backup/interrupted_add_blocks_rotation`.

**Symptom and cause.** The command had listed its node in `cluster.json`, and had not made it a member. A rotation [waits for such a node](rotation-omits-added-node.md)
and asked for a drain. The drain refused a node that is no member, and `node add` one that is listed.

**Fix.** A drain removes the entry, and the refusal of `node add` says so. That command does not replace the entry itself, since it may be that of a concurrent one.

**Test.** `a_drain_removes_the_node_of_an_interrupted_add`, seen to fail without the fix.
