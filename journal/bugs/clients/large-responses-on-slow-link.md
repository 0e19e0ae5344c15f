# Large responses never arrive on a slow link

**Found by** the `clients4` tester, a model. Script: `clients/large_responses_starve_on_slow_link`.

**Symptom.** A TypeScript client sent 30 queries with results of 3 MB to a node with a budget of 512 MiB. At 10 Mbit/s none was answered in 130 s, and the node closed
370 connections. At 50 Mbit/s all were answered in 21 s.

**Cause.** The node stops reading a client with unread responses, but has already accepted these small requests. Their responses exceed `max_client_buffer_bytes`, so it
closes the connection. The client then repeats all of them at once.

**Fix.** If a result would bring a backlogged connection within 4 MiB of its limit, the node answers `Interrupted` instead. The queued responses cross the link,
and the client repeats only the others, with the same ids, as it would after a lost connection.

| 30 queries, one run each | Before | After |
|---|---|---|
| 10 Mbit/s | 2 answers in 110 s | All in 76 s |
| 50 Mbit/s | All in 17 s | All in 16 s |

**Rejected.** `overloaded` would be false for a committed call, and would fail queries that a faster link completes.

**Cost and limit.** An interrupted query runs again. If several connections exceed the limit together, the node still closes the one with the most.

**Test.** `results_beyond_the_client_buffer_limit_are_interrupted` failed before the fix.
