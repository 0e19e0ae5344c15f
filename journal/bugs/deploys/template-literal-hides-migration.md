# A template literal hid the migration of a bundle of 0.1.0

- **Finder:** the `backup` tester, a model.
- **Scripts:** `backup/old_bundle_migration_is_dropped`. Each passed three times running after the fix.

## Symptom

A deploy with the command of 0.1.0 succeeded, and its `migrate` never ran.

## Cause

The declarations of format 1 are derived from the layout of generated code. A line of a template literal that starts with `}` ended the class.

## Fix

The module is parsed, and the line breaks of its template literals become spaces before the search.

## Test

`a_template_literal_does_not_end_a_class_of_format_1` in `crates/bundle/tests/format.rs`, seen to fail without the fix.

## Costs, limits and rejected options

The `bundle` crate now depends on the parser. A scan for backticks would be misled by regular expressions.
