# A backup with `--omit-cluster-key` could contain the key

**Found by** the `backup` tester, a model: `backup/omitted_key_stays_in_backup`.

**Symptom and cause.** The command wrote `cluster.key` before it contacted the cluster, and a repeat at the same location kept that
file. An existing directory also kept its mode.

**Fix.** The key is written, or a leftover one deleted, just before the manifest. An existing directory gets mode 0700 where its owner
and file system allow that.

**Test.** `damaged_backups_and_wrong_keys_are_refused`, whose new part failed before. The script passed three times.
