# The rule for split jobs aborted summaries and queues

- **Finder:** an independent tester, a model.
- **Scripts:** `summary_of_concurrent_jobs_aborts`, `queue_for_each_key_aborts_after_refusal`.

## Symptom

After [the fix for split jobs](split-job-oversells.md), two correct programs of release 0.4.0 aborted with `unawaited_call` whenever one job's condition was false:
`Promise.all(bids).then(() => this.highestBid)`, and one queue for each key, as in `tails[key] = placeOrder(tails[key])`.

## Cause

A job whose condition is false only reads, so it counted as a check and was joined with whatever waited for it. That was the summary, although it waits for the writers too,
or the next job of the queue, although it ignores the result.

## Fix

The rule now demands what the overselling has: a stale value that flows into a change. A receiver continues its source only if all of these hold.

| Condition | Correct program that needs it |
|---|---|
| It binds the value. The engine reports `await previous;`, a callback without parameters and a rejection as mere waits. A missing handler and `finally` forward the value | A queue |
| It changes a location on which it conflicts with a sibling, or passes its result to one that does | A report of a difference, also if a package hides what it waits for |
| It waits for no sibling that has made a read stale, and was started before the read became stale | A summary that takes the results and resets the field |

A summary no longer merges its jobs, so one search replaces the three groupings.

## Tests

`summaries_of_concurrent_jobs_commit` and `queues_commit_after_a_job_that_changes_nothing` in `crates/script/tests/engine/split_jobs.rs` failed without the fix.

## Costs and limits

`requireStock().then(() => sell())`, whose check throws and returns nothing, can oversell again, as in 0.4.0 (`known_issue_a_check_that_only_throws_oversells`). Its case was removed from `check_and_sale_in_separate_calls_are_one_job`.
Its execution equals that of a queue whose first order is refused: one call only reads and fulfills, another writes, and a third waits for the first and then reads and writes.
No rule on executions can abort one and commit the other. The queue is correct, follows the manual and would abort only for some data, so its tests would pass.
The manual of 0.4.0 already says not to split a job into a chain of `then`. So the queue commits.

- A sale that also waits for an earlier sale, or that is started after the stock has changed, counts as a summary. That race is missed, as in 0.4.0.
- A queue whose jobs use the value of their predecessor is one job, and aborts like the same loop in one function.
- Following values through packages and calls of `resolve` was left to [a later fix](relayed-check-oversells.md).
