# The backfill after an upgrade skipped the step of a rolled-back class

- **Finder:** an independent tester, a model.
- **Script:** `open/upgrade/upgrade_skips_step_after_earlier_rollback`.

## Symptom

Release 0.3.0 had rolled a class back from version 2 to 1. `migration resume` then gave every object version 2, so those that had not migrated never got the step.

## Cause

The target generation had the declared version, but the upgrade ended at the current generation of the history, which had the lower one.

## Fix

The first plan over such a bundle is refused, and names two remedies (`crates/bundle/src/plan/legacy_objects.rs`). A confirmed hotfix appends a generation with the declared version to the history,
so that its `migrate` runs on exactly the objects that are behind. A confirmed `migration resume` omits the step.
The options of an ordinary deploy do not confirm the backfill that it starts first; the first version of the fix let them.

Keeping both versions after the backfill was rejected by argument: the next deploy would have two source generations.

## Tests

`the_objects_of_a_rolled_back_class_get_its_step_or_a_confirmation` in `crates/script/tests/engine/legacy/missed_deploys.rs`, on stored bundles of that release. It failed without the fix.

## Costs and limits

The hotfix cannot declare the fields of the later version, so its step writes them as undeclared ones, or a later version does. A backfill that 0.4.0 has planned is not corrected.
