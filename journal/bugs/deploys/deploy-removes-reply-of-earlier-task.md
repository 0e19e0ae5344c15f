# A deploy removed the reply method of a task of 0.4.0

- **Finder:** an independent tester, which is a model.
- **Script:** `deploy_removes_reply_of_earlier_task`.

## Symptom

A task was unfinished across the upgrade, and a later deploy renamed its reply method. The deploy was accepted, and the result became a dead letter.

## Cause

A deploy finds a task by its [reservation](deploy-changes-method-of-job-or-task.md), and the class of 0.4.0 makes none. A ready task has no timer either, so the search for messages cannot find it.

## Fix

The history of messages has the last deploy with that class. If a deploy changes a method that such a task can name, or removes its class, each class of queues gets a conversion with `changed_replies`.
Its dry run reads the tasks, and refuses one that has such a reply and no reservation.

## Test

`a_deploy_keeps_the_reply_method_of_a_task_without_a_reservation` in `crates/script/tests/engine/tasks.rs`. It failed without the fix.

## Costs and limits

A bundle has two more optional fields. In a cluster that has had the queues of 0.4.0, the first incompatible change of each method, and each removal of a class, has a dry run and a backfill of all queues. That stays so after their tasks have finished, because a plan knows no counts.

The dry run does not see such a task in a hotfix or a revert during a backfill, beyond `--check-limit`, or if the class of 0.4.0 enqueues it meanwhile. It then ends as before.

Nor does it while the queue's leader runs 0.4.0, which ignores `changed_replies`. A tester, which is a model, showed that with `mixed_cluster_deploy_removes_reply`. That stays open:
such a node cannot report its tasks, so the only safe rule would refuse every change of a method during a rolling upgrade, with or without a task.
