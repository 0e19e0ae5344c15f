# The deploy check trusted migrations that did not do the work

- **Finder:** the `applications` and `leads` testers, models.
- **Scripts:** `applications/migration_condition_misjudged`, `applications/rename_across_versions_accepted`, `leads/moved_property_passes_deploy_check`,
  `leads/migration_leaves_entries_unconverted`. Each passed three times running after the fix.

## Symptom

Accepted deploys lost a `sold` flag, so a license was sold twice, or read the entry "100" as a number and stored "1005".

## Cause

1. Any condition on `fromVersion` other than an upper bound counted as "all versions".
2. A rename was searched only among the shapes of one generation, and only within one object type.
3. Naming a collection in `migrate` counted as converting its entries.

## Fix

1. The compiler marks a migration that depends on its parameter in any other way. The engine then verifies that it used each field on
   which the deploy relied (`execution/conversions.rs`).
2. Removed and added paths are collected over the whole class, including the fields that earlier generations left.
3. Entries of a collection that has ever had an incompatible type are checked when read. After the migration, the first and the last key
   are checked too, since a lookup would silently miss a key of the other type.

## Test

`crates/script/tests/engine/conversions.rs`. Its four tests of these bugs were seen to fail before the fix.

## Costs, limits and rejected options

Verifying every migration at run time would abort a correct step under `if (this.price > 9)`. Evaluating more forms in the compiler would
leave the next form open. An enum that is renumbered within the entries of a collection has valid values either way, and needed
[a later fix](renumbered-enum-left-unconverted.md).
