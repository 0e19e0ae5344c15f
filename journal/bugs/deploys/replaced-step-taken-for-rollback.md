# A step that replaced the previous one passed for a rollback

- **Finder:** the model that wrote the comparison of steps.
- **Script:** `applications/replaced_step_taken_for_rollback`.

## Symptom

`if (from === 1) price *= 10` became `if (from === 2) price *= 100`, and an idle object kept 5 where the others had 5000.

## Cause

`is_converted_back` accepted that form, because with `/= 10` it is the rollback with a higher version. Only the arithmetic differs.

## Fix

That function is deleted. A rollback says that the older objects need no step, with `else this.price = this.price`.

## Test

`a_step_that_resembles_a_rollback_needs_a_statement_for_the_older_objects`, with the remedy for a number, a changed type, a rename, an array, a `Counter` and a
map. Seen to fail without the fix.

## Costs and limits

0.2.0 accepted such a rollback without that statement, so the changelog has an upgrade step. The refusal applies only while an object of an older version
exists.
