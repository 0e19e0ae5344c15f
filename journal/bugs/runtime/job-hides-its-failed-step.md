# A job stayed `running` after one of its own steps had failed, and kept the cursors of discarded visits

- **Finder:** an independent tester, which is a model.
- **Script:** `open/backend/large_argument_stalls_job`, and none for the cursors.

## Symptom

A job stayed `running` for ever, and only a dead letter of an internal method showed why. `job status --wait` never returned. A cursor was never destroyed if a dead letter of one of its visits was discarded.

## Cause

A handler that fails has no effect, and a discard runs no code. So a job learned of neither.

## Fix

The transaction layer offers each new dead letter and each discard to the engine, which answers with a message for the job that commits with it.
The dead letter of a step is stored as one of `retryStep`, which runs the step and takes the failure back in one transaction. So the status is `failed` exactly while such a letter has not succeeded.

| Option | Verdict |
|---|---|
| A second message after each step, which checks it | It doubles the messages, and a deferred timer looks like a failed one |
| End the job at its first failure | The remaining objects could never get their one call |
| Let each step clear its own mark | Each kind of step needs an identity of its own |

## Test

`a_job_learns_of_a_discarded_visit_and_of_a_failed_step` of `cli/tests/end_to_end/jobs.rs`, which failed without the fix, and
`a_job_is_failed_until_the_retry_of_its_step_succeeds` and `a_cursor_is_destroyed_after_the_discard_of_its_last_dead_letter` of `script/tests/engine/jobs.rs`.

## Cost

`JobProgress.status` has one more value. A failure or a discard on a node of 0.4.0, or under its bundle, is not reported. A cancellation counts each failed step as a cursor that will not close,
so after the failure of a step that has no cursor it can end one batch early.
