# A deploy that widened a template literal type was refused

- **Finder:** an independent tester, which is a model. It was a regression of comparing those types; release 0.4.0 took each for `string`.
- **Script:** `wider_template_type_is_refused`.

## Symptom

A change from `` `user_${number}` `` to `` `user_${string}` `` needed a higher version and a backfill.

## Cause

A string literal or a pattern was assignable only to an equal one, or to `string`.

## Fix

`schema/string_patterns.rs` matches the characters and placeholders of the stored type against the new pattern.

## Test

`a_wider_template_literal_type_needs_nothing` in `crates/script/tests/plans/fields.rs`. It failed without the fix.

## Limits

A placeholder such as `${Uppercase<string>}` in the new type includes only itself.
