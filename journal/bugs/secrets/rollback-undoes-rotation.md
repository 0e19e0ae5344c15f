# An accepted rollback revived a replaced token

**Finder:** an independent tester, a model. **Script:** `open/access/accepted_rollback_revives_replaced_token`.

**Symptom:** all nodes returned to copies that included their secrets. After `node accept-rollback`, the replaced token committed, and the current one got 403.

**Cause:** the command never compared the nodes' secrets with those of its cluster directory.

**Fix:** before any disk is accepted, each running node has stored the directory's version or a later one.

**Test:** `an_accepted_rollback_keeps_later_rotations`, which failed before.

**Limits:** a cluster directory that was rolled back too knows no later rotation. `replaceRef` and `revoke` are commits, which the rollback abandons like any other. The cluster is not closed as after
a restore, because the same command accepts a moved cluster, which has lost nothing, and the disks do not show which case it is.
