# The dry run accepted a migration that creates too many vats

- **Finder:** an independent tester, a model.
- **Script:** `open/applications/dry_run_passes_migration_over_vat_limit`.

## Symptom

A `migrate` created 2,100 vats. The deploy was accepted, and every call of the object then aborted with `limit_exceeded`.

## Cause

A dry run replaced each placement with the creator's vat, so the limits saw no other vat.

## Fix

A dry run keeps `near`, and counts each `newVat` toward the limits of new and of participating vats without claiming one.

## Tests

`a_dry_run_counts_the_vats_that_a_migration_creates` in `crates/cli/tests/end_to_end/migrations.rs`. It failed without the fix.
