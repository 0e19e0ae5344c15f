# An unrelated deploy restored a deleted field

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/deleted_field_returns_after_deploy`. Each passed three times running after the fix.

## Symptom

A redeemed and deleted `welcomeCredit` was 100 again after a deploy that added `nickname`.

## Cause

An upgrade ran the initializer of every absent field, and a deleted field has no cell.

## Fix

The header's hash of initializers identifies the shape that last upgraded the object. An initializer runs only if that shape did not have
it. An optional field that this shape declared stays `undefined`.

## Test

`an_upgrade_initializes_only_the_fields_that_the_object_never_had` in `crates/script/tests/engine/migrations.rs`, seen to fail before the fix.

## Costs, limits and rejected options

Tombstones would change the row format, and would not protect fields that are already deleted. The history has no shape for the deploys
of 0.1.0 before its last one, so an object that has slept since then gets all absent initializers, as it would have there. A field
that the class drops and later declares again counts as new; that deploy needs a migration that names it.
