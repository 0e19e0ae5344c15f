# The first tasks of a queue aborted concurrent async functions

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/first_enqueue_aborts_concurrent_jobs`, also with `--upgrade`.

## Symptom

Two async functions that each enqueued a task aborted with `unawaited_call` on `TaskQueue.#states`, on every repeat. It was a regression of [the rows of states](task-steps-depend-on-input.md).

## Cause

The first `enqueueTask` created the map of states, and so wrote a field that each later one read.

## Fix

The row of a task holds its first wait, as in 0.4.0, and the timer that ends that wait writes the first state. An initializer was rejected, because it would refuse a hotfix over a bundle of 0.4.0.
The only other field that a built-in class creates lazily is `readyVats` of a job, which only the job's own timers use.

## Test

`the_first_tasks_of_a_queue_do_not_race` in `crates/script/tests/engine/tasks.rs`, which failed without the fix.

## Costs and limits

Enqueuing writes one row fewer. The first timer of a task reads its input.
