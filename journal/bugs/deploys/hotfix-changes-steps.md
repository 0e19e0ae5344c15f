# A hotfix skipped or repeated steps

- **Finder:** an independent tester, a model.
- **Script:** `open/applications/hotfix_without_migrate_skips_remaining_objects`, `open/applications/hotfix_passes_wrong_from_version`, `open/leads/hotfix_repeats_finished_step`.

## Symptom

After a hotfix without `migrate`, the remaining objects got the version without its step. A hotfix that gave a subclass its first `migrate` called it with `fromVersion` 1 instead of the
inherited version, which skipped `fromVersion === 3` and repeated `fromVersion < 2`.

## Cause

`plan_hotfix` computed the steps again from the candidate, and compared them with nothing. Only the target generation continued an inherited version.

## Fix

The source generation continues it too (`continue_inherited_versions`). A hotfix that removes a step or adds a `migrate` that runs needs `--accept-change`, also over objects of an earlier release.

## Tests

`a_hotfix_keeps_the_steps` and `a_hotfix_gives_a_subclass_the_version_that_its_objects_have_inherited` in `crates/script/tests/plans/steps.rs`, and `every_object_runs_each_step_of_the_accepted_deploys_once` in `crates/script/tests/engine/deploy_histories/step_sequences.rs`. Each failed without the fix.

## Costs and limits

A first version also refused the first statement in an empty `migrate`, and the removal of a wrong condition. Existing tests showed that both are ordinary repairs.
