# A backup stored a key that the cluster no longer used

**Found by** the `operator3` tester, a model: `backup/backup_stores_outdated_cluster_key`, also with `--other-cluster`.

**Symptom.** The host of the backups had a copy of the cluster directory from before a rotation. A restore with the backup's key refused every current token, and
accepted the leaked ones. With the key of a predecessor cluster, the restore refused the true key. Each backup had succeeded.

**Cause.** The command never compared `cluster.key` with the nodes.

**Fix.** A node's report of its secrets has two hashes of its keys, and the command compares the file with those of the highest version (`commands/backup/key.rs`).
A backup that does not store the key needs only the right secret, so a replaced token does not stop it. During a rotation, and after an interrupted one, the
key comes from `rotation.json` if that matches. A salvage only warns, since its survivors can be the outdated side.

**Cost.** One more request to each node, and up to 3 s before the snapshot if a node is silent.

**Test.** `a_backup_refuses_an_outdated_key_and_that_of_another_cluster`, seen to fail without the fix.
