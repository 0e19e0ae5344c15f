# Deploys did not compare a `declare` field

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/ambient_field_is_unchecked`.

## Symptom

Only methods assign a field that has `declare`, or that a merged interface declares. A deploy renames it or changes its type. A sold item is unsold again, and
adding 5 to a stored "100" gives "1005".

## Cause

`describe_class` (`crates/compiler/src/shapes.rs`) listed such a field only if the constructor assigned it.

## Fix

They are fields that can start as `undefined`. The first deploy over an earlier format adds them to the history as unchecked, so unchanged source is accepted
and its values are checked when read.

## Test

`a_rename_is_found_however_the_type_is_written` and `a_merged_interface_needs_evident_properties`. Seen to fail without the fix.

## Costs and limits

A `declare` that only gives `migrate` the type of a removed field counts too. So its removal together with a new field looks like a rename, and needs a step
that deletes it. A class in JavaScript has no declaration to compare.
