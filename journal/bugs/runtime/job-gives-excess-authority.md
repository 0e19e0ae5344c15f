# The token of `job run` allowed the job's internal methods, and other objects than the root could start a job

- **Finder:** the `backend` tester, a model.
- **Scripts:** `open/backend/job_token_calls_objects_again` and `open/backend/second_root_instance_starts_job`.

## Symptom

The holder of a job's token called `openVats`, and objects were charged twice. A tenant of the root's class started a job, and so reached objects to which it had no reference.

## Cause

The operator got the job's own reference, and `startJob` a facet. The root was recognized by its vat and class.

## Fix

The engine allows the internal methods of a job only to the job's classes and their messages, whatever the reference. Returning a facet would have left the tokens of 0.4.0 as they were.
Each turn gets the root's id from the cluster map, since the root of a cluster from 0.1.0 or 0.2.0 has no recognizable id.

## Tests

`the_token_of_a_job_allows_no_internal_method` in `cli/tests/end_to_end/jobs.rs`, and the last test of `cli/tests/fixtures/test_api/jobs.test.ts`. Both failed without the fix.
