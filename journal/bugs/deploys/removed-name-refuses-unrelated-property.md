# A renamed property of an entry was refused in every nested object

- **Finder:** an independent tester, a model.
- **Script:** `removed_name_refuses_unrelated_property`.

## Symptom

After a migration renamed `Post.name`, each write of a post aborted if its `author`, of the type `{ id }`, also had a `name`. Release 0.4.0 committed it.

## Cause

The fix that made a retyped collection refuse its removed properties recorded bare names for the whole field.

## Fix

A plan walks the old and the new type of the entries together, and records the lost names for each object type. In a union, the successors of a member are those that keep its names, or else all that could
accept its objects. The value of a removed property counts as moved to each new one.

## Tests

`a_removed_property_is_refused_only_in_the_object_types_that_lost_it` in `crates/script/tests/engine/stored_types/earlier_names.rs`. It failed without the fix.

## Costs and limits

An object type is identified by the names of its properties, so two with the same names in one collection share their removals. The unreleased bundle field `removed_properties` has another form.
