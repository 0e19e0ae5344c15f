# An index took an accessor for a field, and a deleted field for none

- **Finder:** an independent tester, which is a model.
- **Scripts:** `open/backend/deploy_leaves_accessor_index_stale`, `open/backend/deleting_optional_indexed_field_aborts`.

## Symptom

A deploy edited an indexed accessor, and the entries kept its earlier values. `delete this.discount` aborted with "has no field".

## Cause

`name in object` stood for "the class declares this field", at every update. It is true for an accessor, and false after a `delete`.

## Fix

A first join refuses a member of the prototype. For the module `vatline/indexes`, the engine answers `in` with true for each declared field, which also corrects the deletion in bundles of 0.4.0.
An update no longer checks the names, except those that a dry run has removed. `Object.hasOwn` alone would have refused a deleted field.

## Test

`only_a_field_can_be_indexed`, `a_deleted_field_has_no_entry` of `script/tests/engine/indexes.rs`, which failed without the fix.

## Cost

A join with an accessor now fails. A member that has joined with one under 0.4.0 keeps its entries and follows the accessor at each write, since an error would make it unusable. After an edit of that accessor it must join again.
