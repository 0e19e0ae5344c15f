# A rotation of the certificates locked out a node that was being added

**Found by** the `operator3` tester, a model, in 2 of 12 runs of concurrent operator commands. The script is `backup/rotation_locks_out_added_node`.

**Symptom.** `node add` and `rotate certificates` both succeeded, and the cluster refused the new member.

**Cause.** `node add` writes the node's files under the directory's lock, and announces the node after releasing it. The rotation addressed only the members in
one node's cached map.

**Fix.** It also addresses each node of `cluster.json` that this map lacks. If that node does not answer, the old certificates stay accepted, as for any other.

**Cost.** A `node add` that is killed between those two steps leaves an entry in `cluster.json`. Rotations of the certificates need `--force` while it is there.

**Test.** `a_certificate_rotation_does_not_omit_a_node_that_is_being_added`, seen to fail without the fix.
