# A raised version was taken for a rollback

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/raised_version_taken_for_rollback`. Each passed three times running after the fix.

## Symptom

Version 3 dropped the field and the migration of version 2. Its new objects got version 1, and version 4 converted their prices twice.

## Cause

`resolve_version` honored a raised version only in a class with a `migrate`, and otherwise searched for an earlier shape with the same fields.

## Fix

A raised version is always the objects' version. `deploy` names each class that it rolls back.

## Test

`a_raised_version_is_no_rollback` in `crates/script/tests/engine/migrations.rs`, seen to fail before the fix. `a_deploy_names_a_rollback` in `crates/cli` checks the message.

## Costs, limits and rejected options

The same cleanup without a higher version is, byte for byte, the documented rollback, so no comparison can tell them apart. Requiring a
flag would break the documented emergency procedure. The message names the remedy instead.
