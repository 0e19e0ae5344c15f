# An assigned id that a node could not unseal ran again

**Finders:** the `clients` and `access` testers, which are models. Scripts: `clients/assigned_id_runs_twice_after_key_rotation`,
`access/restore_new_key_forgets_assigned_ids`.

**Symptom:** on a leader that had missed `rotate cluster-key`, or after `restore --new-cluster-key`, a repeat with a `vth1_` id took effect
again, and a committed call had the outcome `aborted`.

**Cause:** a text that failed authentication counted as an ordinary idempotency key, so its meaning depended on the node's keys.

**Fix:** a node refuses such an id unless one of its keys has sealed it. It first [confirms its secrets](../secrets/node-with-outdated-secrets.md),
so a node that is only behind fetches the key or answers 503. The first script needs `--force` to reach its trigger now, and passes with it.

**Rejected:**
- Refusing every id that fails authentication. Ids are scoped to their reference, so a program may use an assigned id with another reference,
  as after `replaceRef`. The right key decrypts the three high bytes of the number to 0 whatever the reference, which tells that case from a
  missing key without a new format. A wrong key does so with probability 2^-24.
- Keeping the backup's key as a retired one after `--new-cluster-key`. That option is for test copies, whose nodes would then hold the live key
  of production.

**Tests:** `an_assigned_id_is_refused_without_its_key_and_is_an_ordinary_id_for_another_reference` (end to end), which fails with the binary of
0.2.0, and `an_id_is_never_an_ordinary_key_before_its_cluster_key_arrives`. `the_cluster_key_rotates_and_call_ids_and_backups_outlast_it` shows
that ids outlast a restore with the key, and its rotation.
