# A destroyed task queue refused each change of its reply methods

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/destroyed_task_queue_blocks_deploys`.

## Symptom

After `destroy` of a queue with an unfinished task, a deploy that renamed the reply method was refused for 100 years. It was a regression of the [reservations](deploy-changes-method-of-job-or-task.md).

## Cause

`destroy` deletes no timers, and only the queue could cancel the reservation.

## Fix

The search of a deploy skips a task's reservation if the row of its queue does not exist.

## Test

"a task of a destroyed queue does not hold up a deploy" of `cli/tests/fixtures/test_api/reserved.test.ts`, which failed without the fix.

## Cost

The two rows of such a reservation stay, like those of any other timer of a destroyed object, and count as a pending timer.
