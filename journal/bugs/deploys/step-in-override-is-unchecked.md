# A new step in an override or in another file deployed without a version, and never ran

- **Finder:** an independent tester, which is a model. The case of another file was found by reading.
- **Script:** `step_in_override_is_unchecked`.

## Symptom

The `migrate` of a base class called `this.upgradeFields(fromVersion)`. A deploy added a statement to the finished step in a subclass's override, and the stored objects kept their values.

## Cause

The comparison read one set of callees for each `migrate`: those of its own file, and only that of its own class if it had one.

## Fix

It reads each `migrate` once for each class that inherits it, with the methods of that class's ancestry in any file (`plan/migrate_functions.rs`). It also follows a direct import from a file of the application.
Adding all overrides to the base class's method was rejected: a step of one subclass would refuse the deploy for the objects of its siblings.

## Tests

`the_steps_in_an_override_are_compared_for_the_objects_of_its_class` and `the_steps_in_another_file_are_compared` in `crates/script/tests/plans/steps.rs`. Both failed without the fix.

## Costs and limits

A plan parses all files of the application, instead of those with a `migrate`. It follows no re-export and no function of a package.
