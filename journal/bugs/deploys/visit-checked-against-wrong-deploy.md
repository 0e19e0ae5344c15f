# An accepted deploy turned the queued visits of a job into dead letters

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/renamed_unused_parameter_fails_visits_of_job`.

## Symptom

One deploy added an optional parameter that a running job did not pass, and the next renamed it. 52 of 600 objects were not called. It was a regression of the [reservations](deploy-changes-method-of-job-or-task.md).

## Cause

The engine checked each `visitObject` against the deploy that had sent it, but the arguments and the reservation belong to the deploy that started the job.

## Fix

`authorizeJob` returns the number of the deploy. The job stores it with its reservation, and each visit carries it for the check. A new host function would not load on 0.4.0.

## Test

`a_visit_is_checked_against_the_deploy_that_started_its_job` of `script/tests/engine/pending_messages.rs`, which failed without the fix.
