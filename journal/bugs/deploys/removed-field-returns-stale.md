# The history forgot a removed field whose name a migration assigned

- **Finder:** the `operator` tester, a model.
- **Scripts:** `applications/removed_field_returns_stale`.

## Symptom

After `this.summary.total = old.total`, a later `total = "none"` read as the number 7.

## Cause

Any assigned property name counted as a deleted field.

## Fix

A field leaves the history only if every open generation reaches a `delete` of it on `this`, in `migrate` itself, under no condition on the data.

## Test

`redeclared_fields_give_the_values_of_the_model`, seen to fail without the fix. Its first form passed: the bug needs the removal of the whole `migrate`.

## Costs, limits and rejected options

A name that a helper function or a conditional statement has deleted needs a step when it returns. A name that 0.2.0 has already dropped stays forgotten.
