# A call copied an object once for each argument that shared it

- **Finder:** the `language` tester, a model.
- **Script:** `open/language/call_splits_object_that_arguments_share`. It passed three times running after the fix.

## Symptom

After `create(Order, [lines, linesById])` or a call with those arguments, an update through the index missed the list. A message kept the sharing.

## Cause

`copy_arguments` copied each argument separately.

## Fix

Several mutable arguments are copied as one array, like those of a message. They share the size limit of one value, and the array counts as a level of nesting.

## Test

`the_arguments_of_a_call_are_one_value` in `crates/script/tests/engine/calls.rs`, seen to fail before the fix.
