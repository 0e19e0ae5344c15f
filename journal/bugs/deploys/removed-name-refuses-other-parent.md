# A removed property refused a namesake in another property

- **Finder:** an independent tester, a model.

## Symptom

After one deploy removed `user.address.city`, a later one could not add `user.employer.city` without a confirmation.

## Cause

The history of removed names had `FIELD.NAME` for a property at any depth.

## Fix

It has the name of the enclosing property too. A recursive type has no finite set of full paths, so two objects under properties with one name still share their history.

## Tests

`a_removed_name_can_be_declared_in_another_property` in `crates/script/tests/engine/stored_types/earlier_names.rs`. It failed without the fix.
