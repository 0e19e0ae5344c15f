# A member whose drain a rollback had undone got no rotation

**Finder:** an independent tester, a model. **Script:** `member_after_undone_drain_accepts_replaced_token`. It was a regression of [withholding the secrets from drained nodes](drained-node-fetches-secrets.md), and in no release.

**Symptom:** after `node accept-rollback --without 3`, node 3 committed a replaced token, and the current one failed for the vats that it led.

**Cause:** the signed secrets still named node 3 as removed, so no peer passed them on.

**Fix:** once the directory has a leader, the command signs a version that names no member of the accepted map as removed, and installs it. Repeating the command completes that step.

**Rejected:** deciding by the sender's map, which can be older than the drain, and signing before the acceptance, when the map is not final.

**Test:** `a_node_whose_drain_a_rollback_has_undone_gets_the_later_rotations`, which failed before.

**Limit:** `cluster.json` no longer lists that node, so a later `rotate` fails, as in release 0.4.0.
