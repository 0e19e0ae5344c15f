# An old step called a method that a later version had changed

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/edited_helper_changes_old_step`.

## Symptom

The step of version 2 calls a method. Version 3 converts a field and adapts that method, and leaves the step alone. An idle object commits a total of 0.1
instead of 10.

## Cause

The hash of a statement includes the code that it calls, so `compare_field` (`crates/bundle/src/schema/skipped_versions.rs`) took the untouched step for a
deliberate replacement.

## Fix

Each statement also has the hash of its own text. One that differs only in the code that it uses replaces nothing, and the deploy is refused while an object may
run it.

## Test

`an_older_step_keeps_the_methods_that_it_calls`, with both remedies. Seen to fail without the fix.

## Costs and limits

A harmless edit of such a method needs a self-assignment too. Bundle format 3 has a further field.
