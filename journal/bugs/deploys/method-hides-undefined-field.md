# `migrate` read a method in place of an undefined field

- **Finder:** the `programs` tester, a model.
- **Scripts:** `applications/method_hides_undefined_field`.
  Each passed three times running after the fix.

## Symptom

After `isSold?: boolean` became the method `isSold()`, the migration marked each unsold object as sold.

## Cause

Only a stored cell [shadowed the member](accessor-hides-field.md), and an undefined field has no cell.

## Fix

An optional field of the object's generation shadows the member too.

## Test

`a_migration_sees_an_undefined_field_that_a_member_replaces` in `crates/script/tests/engine/migrations.rs`, seen to fail without the fix.
