# A task that was enqueued during a dry run stopped its queue

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/task_during_deploy_stops_queue`, also with `--backlog` and `--required`.

## Symptom

After a confirmed change of `Input`, one task of the earlier type aborted the queue's upgrade or each claim, and every worker ended. It was a regression of [the confirmation](task-type-cannot-change.md).

## Cause

The earlier code enqueues while the dry run checks other objects. The engine then refused to read the entry, although the queue only passes an input on, and no application can convert it.

## Fix

Only a dry run checks the entries of a built-in class. A worker gets such a task as it was enqueued. Ending it as `failed` was rejected: a task without `replyTo` would be lost before its first attempt.
That did happen to an input of 98 or 99 levels from 0.4.0, which no claim can return. It now leaves a dead letter with the input.

## Test

`a_task_that_is_enqueued_after_the_dry_run_runs_as_it_was_enqueued` and `a_stored_input_that_no_claim_can_return_leaves_a_dead_letter` in `crates/script/tests/engine/tasks.rs`. Both failed without the fix.

## Costs and limits

A worker can get an input of the earlier type. The manual has the two deploys that avoid it.
