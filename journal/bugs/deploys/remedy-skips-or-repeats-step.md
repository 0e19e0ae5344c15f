# The remedy for a new statement of `migrate` skipped it, or repeated an earlier step

- **Finder:** an independent tester, a model.
- **Script:** `remedy_of_step_check_skips_step`, also with `--repeat`.

## Symptom

A line that was added within `if (fromVersion < 2)` was refused with "set `static version = 3`". With that version it was accepted, and ran on no object. An earlier step without a condition ran twice.
The check also refused optional braces and a renamed parameter, and missed a step in a function that `migrate` called.

## Cause

It took every statement of a `migrate` that runs as executed, and as meant to be, and it compared only the literal text of that method.

## Fix

A plan evaluates comparisons of `fromVersion` with a number, in `if`, `switch` and an early `return` (`plan/version_conditions.rs`). A new statement that cannot run needs `--accept-change Class`.
So does a kept statement without a condition, if the deploy also adds a statement or changes a field. The text gets all optional braces and no parameter name.
It includes the conditional steps of the functions in the same module that receive `fromVersion`.

Refusing every kept statement without a condition was tried first. Several of the project's own test applications raise only the version to run the same statements again, which can mean nothing else.

## Tests

The last four tests of `crates/script/tests/plans/steps.rs`, and the seeded `accepted_deploys_run_each_edited_or_unconditional_step_once` in `engine/model/edits.rs`. They failed without the fix.

## Costs and limits

An edit of a finished step, or a statement that is meant to run at each version, can now need the confirmation. A condition with a named constant is not evaluated.
Other called functions are not compared, because each edit of an ordinary method that `migrate` uses would be refused.
