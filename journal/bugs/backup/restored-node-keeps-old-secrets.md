# A host's files of another cluster took effect

**Found by** the `operator` tester, a model: `backup/restored_node_keeps_old_secrets` and `backup/restored_node_archives_old_spool`.

**Symptom.** After a restore on the old hosts, nodes served the old cluster's tokens and credential, and archived its turns as their own.

**Cause.** Neither `secrets-ID.json` nor a spool file named its cluster.

**Fix.** Every file that a node writes and later acts on names its cluster, and one of another cluster is ignored with a warning. That already held for
`active`, `record/`, the founding permit and `known-members.json`. The files of earlier releases get the id before the data directory is upgraded:

| File | It is the cluster's own if |
|---|---|
| A spool file | It lies beside this cluster's data of an earlier format. Beside an empty `active` it is kept and not uploaded; the other replicas have its turns. |
| `secrets-ID.json` | It has the configured `ca.pem`, or a certificate chain to it. After four or more new authorities the chain is truncated. Then it must have the configured cluster key, and the data directory must not be of the current format. |

**Rejected.** The rule of `known-members.json`, that a file without an id beside current data is foreign. It would accept the old secrets after `cluster init`,
and refuse a file that the operator copies from a cluster directory of 0.2.0, as `rotation.md` advises. That refusal remains only after four rotations of the
certificates under 0.2.0, until any `vatline rotate` has rewritten the copies.

**Tests.** `a_secrets_file_takes_effect_only_in_its_own_cluster` and `only_the_spool_files_of_the_own_cluster_are_uploaded`.
