# A deleted field returned after a rollback

- **Finder:** the `programs` tester, a model.
- **Scripts:** `applications/deleted_field_returns_after_rollback`.
  Each passed three times running after the fix.

## Symptom

A redeemed and deleted credit was 100 again if the object had been called while older code was deployed.

## Cause

That call replaced the header's hash of initializers, [the only record](deleted-field-returns.md) that the initializer had run.

## Fix

An upgrade without a migration keeps the hash if the code has removed an optional field with an initializer, and adds no initializer.

## Test

`a_deleted_field_stays_deleted_through_a_rollback` in `crates/script/tests/engine/migrations.rs`, seen to fail without the fix.

## Costs, limits and rejected options

While such code is deployed, each call of such an object plans an upgrade that does nothing.
