# A restore accepted a key from before its backup

**Finder:** an independent tester, a model, by reading. There is no script.

**Symptom:** a copy of `cluster.key` from before a `rotate token`, or from before `rotate cluster-key --finish`, restored a later backup. The replaced tokens worked again.

**Cause:** the restore checked only that the key has the secret that authenticates the backup. Those rotations keep that secret.

**Fix:** a backup lists digests of tokens that its cluster refused, and a restore refuses a key that accepts one. The key ring yields the first token of each replaced reference, and one for each
retired secret. Salts are random and have no order, so `rotation.json` also keeps the digests of the tokens that were replaced again. For a backup of an earlier release, the list comes from its own copy of the key.

**Rejected:** a version in `cluster.key`, which release 0.4.0 would fail to parse.

**Test:** `a_key_from_before_a_rotation_restores_only_earlier_backups`, which failed before.

**Cost and limits:** `manifest.json` has one entry for each replaced token, in a field that release 0.4.0 ignores. An earlier backup without a key has no list, and no list has the repeated replacements that an earlier command made.
