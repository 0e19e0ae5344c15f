# A burst of queries stopped the calls on their objects

**Found by** a model, from the lead of [contention seed 1302](collapse-after-burst.md). Script: `scale/query_burst_stops_calls`.

**Symptom.** Nine nodes on one core got 6,000 queries a second of four hot objects, for 3 s. The median call on those objects took 12 to 18 s.
With a lasting excess, 0 to 10 calls a second committed, while up to 40,000 transactions were running.

**Cause.** Only `max_running_transactions` bounded the queries in flight. The longer a query of changing fields takes, the more likely it is to restart,
and from its third restart on it takes reservations. In the collapse, restarts outnumbered results.

**Fix.** Queries have a second set of the windows of calls, four times as large. A query enters them before a fetch or a restart, but only while the node is congested:
after 8 refusals or turns of queries older than 400 ms, with less than 1 s between any two. A query that waits for a failed node has no turn,
so it does not start the limit. Without congestion a query pays two comparisons.

[A later fix](query-windows-never-grow.md#fix) applies the windows always.

With the fix the median call took 0.4 to 1.4 s in six runs, and the p99 of queries, with their repeats, fell from 11 to 17 s to under 6 s.

## Options

Debug builds at a load average of 70 to 120 on 32 cores, with one or two runs of each setting.

| Option | Result |
|---|---|
| Count only the slow queries that have finished | Too late, since few finish |
| Limit only restarts, or only those that reserve | First executions alone still stopped the calls |
| Start the limit at an age of 600 ms | The script's median was 2.5 to 2.9 s |
| A target latency of 100 to 200 ms instead of 400 | More calls, but 1,100 queries a second, which the cluster can serve, were still refused after a burst |
| Keep an eighth or a quarter of a stream's initial window | No clear gain |

**Cost.** The simulator charges for frames and not for executions, so there a longer queue only makes larger batches. With windows of one and eight times
the size of those of calls, it served about 4,500 and 9,000 of 18,000 queries a second, against 14,000 without any. Its clients repeat a refusal
without end, and ignore hints and budgets. Thousands of them then kept the nodes busy with refusals for the 4 s that we observed after the burst,
and up to two thirds of the calls were refused or slow. The callers of the script also repeat their refusals, through the Rust client, and show no such effect.

**Test.** `backlog_of_queries_is_bounded_and_ends_within_1_s_of_their_burst` shows the missing bound, and not the collapse.
