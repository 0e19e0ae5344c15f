# A job counted the retry of a dead letter before its failure

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/reproductions/job_status_fails_after_early_retry`.

## Symptom

`getProgress` returned `failedCount: -1`, and `job status --wait` exited with 1 for a job that succeeded.

## Cause

A cursor carried the counts of a batch through each page without a matching object, but sent the correction of a retry at once.

## Fix

The transaction that ends a batch always sends its counts, so they precede the correction in the channel to the job.

## Test

`a_job_gets_the_counts_of_a_batch_before_the_cursor_lists_further_pages` of `script/tests/engine/pending_messages.rs`, which failed without the fix.

## Cost

One more message for a batch that is followed by a page without a matching object.
