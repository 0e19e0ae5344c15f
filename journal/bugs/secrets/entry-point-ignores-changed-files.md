# A container ignored its new secrets, members and permit

**Finder:** an independent tester, a model. **Script:** `open/upgrade/entry_point_ignores_new_secrets`.

**Symptom.** A pod that had missed a rotation of the certificates never rejoined, although its Secret had the new one.

**Cause.** The entry point copied `secrets-ID.json`, `known-members.json` and `founding.permit` only if the volume had no file of that name.

**Fix.** It copies the secrets unless the node has a later version for the same cluster, the members once after each change of the mounted file, and the permit unless that of the same cluster is spent.
A volume of 0.4.0 has no record of the mounted members, so its first start keeps the node's list.

**Rejected.** Copying the secrets after each change. A Secret that was recreated before a later rotation would replace the node's certificate with a refused one.

**Tests.** `a_pod_that_missed_a_rotation_rejoins_with_new_secrets_and_ignores_older_ones`, and the three `the_entry_point_imports_*`.
