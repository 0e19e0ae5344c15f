# Short waits for locks, or a distant second round, got most queries refused

**Found by** the `queries8` tester, a model. Both are regressions of [01ba78ec](query-windows-never-grow.md#fix).

**Symptom.** At 200 queries a second, `history/lock_waits_shrink_query_windows` had about 1,700 of 2,400 refused, and
`history/distant_second_round_shrinks_query_windows` 1,000 to 1,990 of 3,000. 0.2.0 refused none.

**Cause.** Each round that took 50 ms more than the links of the query's first round shrank the windows. But smaller windows shorten neither a lock nor a link.

**Fix.** That low target applies only if a timeline of the first round is congested: within the last 2 s, all of its replies were 25 ms late for 200 ms.
The replies that wait for one lock arrive together, and quick ones follow. Without congestion the target is `attempt_latency`, as for calls.

| Target of a round | The two scripts | `scale/lasting_query_overload_stops_calls`: longest gap; median call | Simulator |
|---|---|---|---|
| Unchanged | Fail | 0.6 s; 6.9 s | The new test has 96 of 1,600 results |
| At least half of `attempt_latency` | Pass | 1.8 and 2.4 s; 15 s, and no median for lack of commits | It has 1,539 |
| At least `attempt_latency` | Not run | Not run | It passes, but the test of the backlog of queries fails |
| The same, except under congestion (kept) | Pass | 0.6 and 1.0 s; 7.0 and 8.0 s | Both pass |

These are debug builds on a shared machine.

**Test.** `wide_queries_that_wait_for_short_locks_are_not_refused`. Only its script covers the distant second round.

**Cost.** By reading, the windows react to an overload at least 200 ms later. A queue at a timeline that only later rounds read meets the higher target.
In 16 paired runs of `scale/query_burst_stops_calls`, the median call took 0.4 to 4.2 s, and 0.5 to 2.9 s with the unchanged rule. One of five further runs
took 6.1 s, above the script's limit of 5 s, as one of six runs of 01ba78ec had.

## Still open

The test's disks take 30 ms longer for a sync. Its first draft had 60 ms, which no rule passed. With 40 ms, 191 of 1,600 queries have a result, and 1,472
with a fixed target of `attempt_latency`. So consecutive locks can probably look like a standing queue. A few of the calls fail there too.
On real nodes, the script with `SYNC_DELAY_MS=100` had no refusal in one run, in which a6e7f8a refused half of the queries.
With `SYNC_DELAY_MS=200`, the `history11` tester, a model, got refusals of 1,891, 1,359 and 2,254 of 2,400 wide queries, and of 255, 173 and 316 of 360 on an unwritten vat. Release 0.2.0 refused none in one run.
