# Deploying the unchanged source changed a migration that 0.1.0 left pending

- **Finder:** the `backup` and `applications` testers, models.
- **Scripts:** `backup/upgrade_skips_base_migration`, `backup/upgrade_repeats_base_migration`, `applications/upgrade_skips_inherited_migration`. Each passed three times running after the fix.

## Symptom

After the deploy that the changelog prescribes, an idle object's price of 500 read 5 or 50,000.

## Cause

0.1.0 stored one version for each object, that of the most derived class. `iter_steps` used it as the version of every base class too, and
the compiler removed the `super.migrate` on which such hierarchies relied.

## Fix

Such an object gets one call of the most derived `migrate`, as in 0.1.0 (`bundle/src/schema/pending_migrations.rs`). The compiler keeps
`super.migrate` behind a condition that only this call makes true. If later code allows neither that call nor equivalent steps for each
class, the deploy is refused while objects of 0.1.0 remain. If 0.2.0 compiled the deployed code, the call is gone, so the affected
objects abort until the source is deployed again.

## Test

`a_pending_migration_of_format_1_runs_as_in_that_format` and `a_deploy_keeps_the_pending_migrations_of_format_1` in `crates/script/tests/engine/migrations.rs`, seen to fail before the fix.

## Costs, limits and rejected options

- Mapping the header's version to one for each class cannot work: `if (from < 3) super.migrate(1)` is arbitrary code.
- The counts do not separate pending objects from migrated ones, so the refusal lasts until each object of 0.1.0 has been called.
- Code that 0.2.0 has accepted and that allows neither way keeps its behavior. Versions cannot fall, so a refusal would have no remedy.
