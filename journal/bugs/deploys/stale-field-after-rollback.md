# Stale values still reached the newer code after a rollback

- **Finder:** the `programs` tester, a model.
- **Scripts:** `applications/early_return_leaves_field_stale`, `applications/second_rollback_reads_stale_field`, `applications/rollback_leaves_nested_property_stale`.
  Each passed three times running after the fix.

## Symptom

`mills` was 50 with `cents` at 6. 0.2.0 refused the write, before [that refusal was deleted](stale-total-after-rollback.md).

## Cause

1. A step after `if (from >= 2) return` counted as recomputing the field.
2. Only the deploy that restored the field was checked. A second rollback removed the step before an idle object had run it.
3. Nested properties were not compared.

## Fix

1. The compiler [evaluates the condition](conditional-step-aborts.md). If it cannot, the engine verifies that the step used the field.
2. A generation records the fields that rolled-back code has lacked, and each later deploy checks them.
3. A nested property that a migration used, and that the rolled-back code lacks, is stale too.

## Test

`a_field_is_stale_after_a_rollback_until_its_step_has_run` and
`a_nested_property_that_a_migration_derived_is_stale_after_a_rollback` in `crates/script/tests/engine/conversions.rs`, seen to fail without the fix.

## Costs, limits and rejected options

A nested property is checked only by the deploy that restores it, and not if only methods maintain it.
