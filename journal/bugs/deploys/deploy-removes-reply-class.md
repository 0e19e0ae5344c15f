# A deploy removed the class of a task's `replyTo`, and the task ran for ever

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/removed_reply_class_blocks_task_reports`.

## Symptom

The `replyTo` object was destroyed, and a deploy removed its class. Each report that contained the task then aborted.

## Cause

The deploy searched no [reservations](deploy-changes-method-of-job-or-task.md) for a removed class, and the queue sends the outcome of a reserved task in the transaction of the report.

## Fix

The reservation of a task also refuses the removal of the class. `enqueueTask` fails with `method_not_allowed` if the class is already gone.

## Test

`a_task_needs_the_class_of_its_reply_method` of `script/tests/engine/pending_messages.rs`, which failed without the fix.
