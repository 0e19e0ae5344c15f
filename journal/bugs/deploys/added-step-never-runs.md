# A step that was added without a higher version never ran

- **Finder:** an independent tester, a model.
- **Script:** `open/applications/added_step_without_version_never_runs`.

## Symptom

A deploy added `if (fromVersion < 3) this.balance *= 100` and kept version 2. It was accepted, and an account of 500 dollars had 5.

## Cause

A plan noticed only the first `migrate` of a class.

## Fix

`crates/bundle/src/plan/steps.rs` refuses each new statement in a `migrate` that the deploy does not run, in every mode and for every class of a hierarchy.
It also refuses a statement that uses `fromVersion` and is moved or copied to a class with a lower version.

The statements are read from the JavaScript of both bundles. Stored hashes were the alternative: they would have left the first deploy over 0.4.0 unchecked.

## Tests

`crates/script/tests/plans/steps.rs`, which includes a bundle of 0.4.0, and `every_object_runs_each_step_of_the_accepted_deploys_once` in `crates/script/tests/engine/deploy_histories/step_sequences.rs`. Each failed without the fix.
The random test found that the first version of the fix compared a moved statement of a hotfix with the versions of the upgraded objects, so that the remaining ones repeated it.

## Costs and limits

An edit of a finished step needs a confirmation, or its deletion. A later compiler that prints other JavaScript for one source needs one too; the test with the stored bundle shows that.
A step in a function that `migrate` calls is not seen, because no deploy follows calls.
