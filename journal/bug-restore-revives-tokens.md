# A default restore revived replaced tokens

**Finder:** it was a known limit, which the `backup` tester, a model, reproduced. Script: `backup/known_restore_revives_rotated_token`.

**Symptom:** after a backup, `rotate token` and a restore with default options, the leaked token emptied the account.

**Cause:** `restore` silently used the key in the backup, which lacks later rotations.

**Fix:** a backup cannot know what was rotated after it, so the choice of key is ambiguous, and `restore` now needs `--cluster-key` or
`--new-cluster-key`. The message names the backup's own key file for the case that nothing was rotated. `--verify-only` still uses that file.

**Cost:** scripts that restore must add the option.

**Test:** `a_restore_needs_an_explicit_key_so_that_it_revives_no_replaced_token` (end to end), which fails with the binary of 0.2.0.

## Revocations by the application

The `review3` reviewer, a model, noted that a restore also undid `replaceRef` and `revoke`, and said nothing. Script: `backup/restore_silently_undoes_replace_ref`.

Those are transactions, which a restore loses like any other after its snapshot. The backup and the key are the same whether or not one ran, so a
restore can only refuse every old token, as `--new-cluster-key` does, or say so. It now says so. Test: `a_restore_warns_that_it_undoes_later_revocations`.
With `--cluster-key` the token still works (`backup/restore_revives_revoked_token`, open).
