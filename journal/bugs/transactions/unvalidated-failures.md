# Calls failed for good on rows that no committed state had

Found by the `transactions`, `streams` and `history` testers, all models (D18, D19). Scripts: `transactions/limit_error_from_torn_read`,
`streams/stale_hot_copy_names_lost_timeline` and `history/stale_copy_of_a_hot_object_aborts_calls_for_a_lost_timeline`.
The `audit` tester's `history/stale_read_names_lost_timeline` shows the same with no hot object.

## Symptom

- A call that had seen half a transaction exceeded a limit, and got a final `limit_exceeded`.
- A copy of a hot object still named a payee in a lost timeline. For 60 s, every call got a final `timeline_unavailable`.

## Cause

A thrown error commits with its reads, which validates them. Other failures committed without any: the limits of a commit and of
fetched bytes, a lost timeline, a lock in doubt, missing spare vats and the watchdog. Only guessed rows had a rule against that.

## Fix

All of them now leave through `Executor::fail`. It accepts a failure only from an execution that read nothing but a query's snapshot.
After any other, it executes the transaction again on one. If that execution completes, it commits as usual. A query that had guessed
rows repeats without guesses. The sequencer sends a call that exceeds a limit back to its root. The snapshot's rows also refresh the copies of hot rows.

Committing the reads would not do: they can be what exceeds the limit, lie in the lost timeline, or be on a thread that the watchdog has abandoned.
Fetching them twice would not either, since a fetch does not see a committed write that is still prepared.

The snapshot behind `timeline_unavailable` is consistent and fresh, but gets no proof of [real-time order](../queries/query-order.md) among the transactions that
ran during it. That proof can take reservations, and in an outage every failing call would then delay the healthy ones.

## Cost

A call that fails in one of these ways executes twice, and waits for one confirmation of each leader that it reads. That includes a job that
the watchdog abandons. Calls that commit or throw are unaffected.

## Tests

Both tests of `scenarios/failures.rs` failed before the fix, with `limit_exceeded` and `timeline_unavailable`. Their step `IfUnequal` does
something only in a state that was never committed, or is no longer. The mutation `failure-not-validated` fails them.
