# A default backup yielded the root token of the live cluster

- **Finder:** an independent tester, a model.
- **Script:** `open/access/default_backup_yields_live_root_token`.

## Symptom

Whoever could read a backup in a directory got a token that the live cluster accepted, with one `vatline restore` and no credential.

## Cause

A backup or a salvage in a directory had `cluster.key` unless `--omit-cluster-key` was given.
An archive in a directory has no key, but has all rows and arguments, and every user of its host could read it under a umask of 022.

## Fix

A backup has the key only with `--include-cluster-key`, which S3 refuses. Each other backup says which file to keep, and where.
`--omit-cluster-key` names the default, since a scheduled backup that failed on an unknown option would be worse than the leak.
`archive init` creates the cluster's subdirectory with mode 0770 less the umask. The group keeps its access, because nodes in containers may share only that.

## Tests

`a_default_backup_yields_no_token_and_names_the_key_to_keep` and `a_single_node_keeps_its_turns_until_the_mounted_archive_is_initialized`. Both failed without the fix.
The tests that restore with a backup's own key now pass the new option.

## Cost

An operator who kept the key only in backups loses all tokens with the cluster directory. The changelog and each backup say so.
The mode of an existing archive does not change.
