# A deploy before the finalization stored jobs and tasks that 0.4.0 could not handle

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/downgrade_blocks_deploys_of_jobs_and_tasks`, also with `--tasks`, and `reproductions/task_of_mixed_cluster_runs_for_ever`.

## Symptom

After a return to 0.4.0, its command could not deploy the unchanged application. A task that a leader of 0.4.0 had enqueued with the new class ran for ever once a deploy had renamed its reply method.

## Cause

The classes of jobs and tasks have new fields and timers, which are stored formats, and the compiler emitted them at cluster version 1. An engine of 0.4.0 stores a reservation unconverted, so the task counted as protected and was not.

## Fix

At cluster version 1, `vatline deploy` and `vatline dev` compile the two sources of 0.4.0, in `crates/compiler/src/cluster_version_1`, and say so.
Hiding the new fields from 0.4.0 was rejected: its code does not read the rows of states, and would never run those tasks.

## Test

`a_deploy_keeps_the_classes_of_the_fourth_release_until_the_finalization` in `crates/cli/tests/end_to_end/stored_features.rs`. The scripts run the real release.

## Costs and limits

The fixes of those classes need a deploy after the finalization. Each deploy asks for the cluster's status. A task of the earlier class has no reservation, so [only a dry run finds it](deploy-removes-reply-of-earlier-task.md).
