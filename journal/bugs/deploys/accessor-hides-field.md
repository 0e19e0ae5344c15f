# A getter hid the stored field from `migrate`

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/accessor_hides_stored_field`. Each passed three times running after the fix.

## Symptom

After `balance` became `#balance` with a getter `balance`, the documented migration read the getter, and a balance of 500 became 0.

## Cause

The engine gave the prototype chain precedence over the row for every inherited name. In JavaScript an own property wins.

## Fix

While an object migrates, a stored cell shadows the member until the migration deletes it (`execution/hidden_fields.rs`). That covers
methods and the members of a new base class too.

## Test

`a_migration_sees_the_stored_field_that_a_member_replaces` in `crates/script/tests/engine/migrations.rs`, seen to fail before the fix.

## Costs, limits and rejected options

Shadowing alone would be wrong in the other direction: if a cached `total` became a getter long ago, a later migration that reads
`this.total` means the getter. Only `delete` shows which is meant, so a migration that uses the name and keeps the cell aborts, with
that remedy. Refusing the deploy would have refused the usual way to encapsulate a field.
