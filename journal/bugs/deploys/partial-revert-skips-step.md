# A revert that kept an unrelated field was no rollback

- **Finder:** the `operator` tester, a model.
- **Scripts:** `applications/partial_revert_skips_step`.

## Symptom

Objects that were created during the revert got version 2 without its step, and had a balance of 0 instead of 100.

## Cause

A rollback needed exactly the field names of an earlier shape.

## Fix

Code with the current version and an earlier `migrate` is also a rollback if it lacks the fields that came with the later step. If it lacks only some, it is refused.

## Test

`rollbacks_give_the_values_of_the_model` and `a_revert_that_keeps_some_fields_of_its_step_is_refused`, both seen to fail without the fix.

## Costs, limits and rejected options

If all those fields stay, the deploy is still the removal of a finished migration, as documented.
