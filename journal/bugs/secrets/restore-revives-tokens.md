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
restore can only refuse every old token, as `--new-cluster-key` does, or serve them all. It warns of that (`a_restore_warns_that_it_undoes_later_revocations`).
`revived_tokens_are_refused_after_each_remedy` tests the documented remedies. The cluster [stays closed](../../decisions/backup/closed-restore.md) so that the operator can apply one first.

**Failed attempt:** 851c155 refused `--cluster-key` without a further option that accepts this. Every restore that keeps its tokens needed the option, whether or not anything was revoked,
so it distinguished no case and the token still worked. It broke a restore command of 0.2.0's documents that has only one meaning, and was undone.

**Not built:** applying revocations from a later backup or from the archive.

- A restore reaches neither. A location holds one backup, and its manifest has no cluster id and no archive location.
- Neither proves that there was no further revocation: the archive lags by up to `upload_interval`. The acceptance would still be needed.
- A revocation is part of a transaction, such as a sale. Applying it alone takes the seller's right while the payment is undone, and also revokes the
  references that restored objects hold. A backup promises whole transactions.
- Refusing only the token needs the key's list of replaced tokens, which holds 10,000, while an application can revoke any number.
