# A step that only read a stale field counted as recomputing it

- **Finder:** the `operator` tester, a model.
- **Scripts:** `applications/step_reads_stale_field_after_rollback`, also with `--local-function`.

## Symptom

After a rollback, `mills` was 50 with `cents` at 6. A lead was confirmed too: a nested optional property that only methods maintained returned stale.

## Cause

Any mention of the name satisfied the deploy, and a local function counted where it was declared. A nested property counted only if a migration had named it.

## Fix

The compiler tells reads from changes, and counts a local function where it is used. That only gives the early refusal: the engine now always verifies
that the migration has assigned a stale field. A nested property is stale if any earlier shape had it.

## Test

`rollbacks_give_the_values_of_the_model`, `a_step_that_only_seems_to_assign_a_stale_field_aborts` and
`a_nested_property_that_methods_maintain_is_stale_after_a_rollback`, all seen to fail without the fix.

## Costs, limits and rejected options

For a field that holds an object, a `Counter` or a collection, [a later fix](step-uses-stale-object.md) was needed. A step that assigns a stale
field only under a condition on the data now aborts for the other objects.
