# `rotate` reported success and left the live secret working

**Finders:** the `access` and `leads` testers, which are models.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `access/rotate_root_misses_replaced_reference` | After `replaceRef` in the root, `rotate token root` left the live token working, and printed a revoked one | It salted the revision in `root.token` | It inspects the object first. `root` is updated to the live revision, and any other revoked token is refused |
| `access/finish_reports_unreplaced_token_as_refused` | `--finish` after a failed `--keep-old` said that a working token is refused | It printed that unconditionally | It fails for a token that works and has no unfinished replacement. For the key and the credential it says that nothing changed |
| `leads/restored_staged_key_defeats_rotation` | In a cluster restored with a staged key, `rotate cluster-key` and `--finish` changed nothing | Staged keys were activated only above version 0 | They are always activated |

`cluster-key --finish` with nothing to finish still exits with 0: a caller that lost the first command's exit status must be able to repeat it.

**Cost:** `rotate token` makes one query for each token that is not a facet.

**Tests** (end to end; each fails with the binary of 0.2.0): `a_token_that_replace_ref_has_revoked_is_not_taken_for_the_live_one`,
`finish_fails_for_a_token_that_it_would_leave_working`, `a_key_that_was_staged_at_a_backup_is_activated_in_the_restored_cluster`.
