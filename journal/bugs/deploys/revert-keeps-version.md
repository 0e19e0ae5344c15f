# A revert that kept the version of a class acted as a hotfix

- **Finder:** an independent tester, a model.
- **Script:** `open/applications/revert_without_new_version_acts_as_hotfix`, `open/leads/revert_of_one_class_treats_other_as_hotfix`.

## Symptom

The undoing step ran on the objects that were never upgraded, and the others kept their converted values under the earlier code: 5 and 50,000 dollars instead of 500.

## Cause

`plan_transition` sent each class without a raised version to `plan_hotfix`, which compared only the fields.

## Fix

A revert with other code than the active deploy must raise the version of each class that has a step in it, or confirm that class. That holds even if the backfill has just ended.

## Tests

`a_revert_raises_the_version_of_each_class_with_a_step` in `crates/script/tests/plans/steps.rs`, and `every_object_runs_each_step_of_the_accepted_deploys_once` in `crates/script/tests/engine/deploy_histories/step_sequences.rs`. Each failed without the fix.
