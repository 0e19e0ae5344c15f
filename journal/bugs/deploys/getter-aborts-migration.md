# A migration that read a getter aborted

- **Finder:** a tester's lead. Testers are models.
- **Scripts:** none. The engine test reproduces it.

## Symptom

`this.summary.label = this.label` aborted if the getter `label` had replaced an optional field that no object stored.

## Cause

An assigned property of any object made the engine show the former field instead of the getter.

## Fix

Only a `delete` of that name does so.

## Test

`a_migration_reads_a_getter_that_replaced_a_field_without_a_value`, seen to fail without the fix.

## Costs, limits and rejected options

If the getter arrives together with the migration, that must still [delete the field](method-hides-undefined-field.md).
