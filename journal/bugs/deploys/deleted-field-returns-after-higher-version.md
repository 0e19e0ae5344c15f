# A deleted field returned after a rollback with a higher version

- **Finder:** the `operator` tester, a model.
- **Scripts:** `applications/deleted_field_returns_after_higher_version`.

## Symptom

A redeemed credit was 100 again.

## Cause

[The earlier fix](deleted-field-returns-after-rollback.md) kept the header's hash, but not through a migration or beside a new initializer.

## Fix

That mechanism is gone. An upgrade to code that lacks the initializer of an absent optional field writes a tombstone column, which no later initializer overrides.

## Test

`deleted_fields_give_the_values_of_the_model`, seen to fail without the fix.

## Costs, limits and rejected options

One small cell for each such field. Storing `undefined` instead was rejected: `"credit" in this` would become true in a migration.
