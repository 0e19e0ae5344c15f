# A deploy recreated a destroyed root

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/deploy_revives_destroyed_root`. Each passed three times running after the fix.

## Symptom

A revoked token of the root worked again, and the purge of the old collections deleted 194 of 200 new entries.

## Cause

Every deploy creates the root unless its row exists, and a destroyed object has no row.

## Fix

Destroying an object of the root class raises a counter in its timeline. No such object precedes the root, so a missing root with that
counter has been destroyed, and stays so.

## Test

`a_deploy_leaves_a_destroyed_root_destroyed` in `crates/script/tests/engine/deploys.rs`, seen to fail before the fix.

## Costs, limits and rejected options

A root that an earlier release destroyed has left no counter, so the next deploy still creates it once.
