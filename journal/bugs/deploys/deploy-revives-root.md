# A deploy recreated a destroyed root

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/deploy_revives_destroyed_root`. Each passed three times running after the fix.

## Symptom

A revoked token of the root worked again, and the purge of the old collections deleted 194 of 200 new entries.

## Cause

Every deploy creates the root unless its row exists, and a destroyed object has no row.

## Fix

No object precedes the root, and a class count keeps its cell at 0. So a missing root whose timeline has any such cell has been destroyed, and stays so.

The first fix wrote a counter of its own at the destruction. Earlier releases had left none, so the deploy that follows an upgrade still revived the root.
The `review3` reviewer, a model, showed that with `applications/upgrade_revives_destroyed_root`, which now passes three times with each release.

## Tests

`a_deploy_leaves_a_destroyed_root_destroyed` and `a_deploy_leaves_a_root_destroyed_that_an_earlier_release_has_destroyed` in
`crates/script/tests/engine/deploys.rs`, each seen to fail without its fix.
