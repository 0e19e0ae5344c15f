# A survivor that had missed a rotation of the cluster key refused the salvage

**Finder:** the `gateway` tester, a model. **Script:** `access/salvage_refused_after_missed_key_rotation` (also `--finish`).

**Symptom:** a node was down during `rotate cluster-key`, and the others were then lost. `backup --salvage` failed with
`timeline_unavailable`, and asked for the `cluster.key` that it had. Release 0.2.0 made that salvage.

**Cause:** since [the confirmation of secrets](../secrets/node-with-outdated-secrets.md), a node without a majority needs a proof of a key that it
accepts. The command proved only the current key, which this node had never received.

**Fix:** the command proves every key of `cluster.key`, including the retired ones. The node still counts only those that it accepts.

**Test:** `a_survivor_that_missed_a_rotation_of_the_cluster_key_is_salvaged`, which failed before the fix.

[A permit on the node's host](../../decisions/backup/salvage-permit.md) has since replaced the proof.
