# A deploy changed the method of a running job or of a pending task

- **Finders:** the `applications` and `leads` testers, which are models.
- **Scripts:** `open/applications/deploy_misreads_arguments_of_running_job`, `open/leads/deploy_removes_reply_method_of_pending_task`.

## Symptom

After a deploy exchanged two parameters, a job charged the bonus as the fee, and counted each call as succeeded. After a deploy renamed a `replyMethod`, every report of the task's
result aborted, so the task ran again for ever.

## Cause

A job and a task store the name of their method in a field. The [search of a deploy](pending-message-misread.md) reads only messages and timers.

## Fix

1. Each job, and each task with a `replyTo`, holds a reservation until it ends: a cancellable timer whose message names the class and the method. The existing search and retirement
   then refuse the deploy. A change in a subclass also looks for the jobs of its ancestors.
2. `enqueueTask` fails if the method does not exist.
3. The retry of a dead letter of `visitObject` fails if a deploy has since changed the visited method.
4. A bundle of 0.4.0 has no reservations. Its jobs refuse any incompatible change [until their next step under a later bundle](second-deploy-misreads-earlier-job.md).
   A task of such a bundle sends its outcome through the queue, so it finishes and leaves a dead letter that can be retried.

## Options

| Option | Verdict |
|---|---|
| Check each visit against the job's deploy | The rest of the job becomes dead letters, and a task's outcome never arrives |
| A timer to the method itself | Its arguments must pass the guards, and a handler need not accept `unknown` |
| A new function of the engine | A bundle that imports it does not load on 0.4.0 during a rolling upgrade |
| **A timer to the owner, which the engine converts** | Chosen. No format changes, and 0.4.0 stores it as a timer without effect |

## Tests

`cli/tests/fixtures/test_api/reserved.test.ts`, whose four tests failed without the fix, and the last three tests of `script/tests/engine/pending_messages.rs`.

## Cost

A task with a `replyTo` writes and deletes two more rows. A task that starts on a node of 0.4.0 during a rolling upgrade is not protected, and such a job refuses any incompatible change.
