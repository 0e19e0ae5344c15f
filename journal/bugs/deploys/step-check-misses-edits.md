# The check of `migrate` missed a call of `super.migrateX()`, and whitespace in a string

- **Finder:** an independent tester, a model.
- **Script:** `step_check_misses_edits`.

## Symptom

A deploy without a higher version added `super.migrateToCents()`, or changed `""` to `" "`, and the stored objects skipped that step.

## Cause

The check dropped each statement that started with `super.migrate`, and all whitespace.

## Fix

It requires the whole name, and keeps the whitespace of strings, templates and regular expressions.

## Tests

`whitespace_in_a_literal_and_a_call_of_another_base_method_are_edits` in `crates/script/tests/plans/steps.rs`. It failed without the fix.
