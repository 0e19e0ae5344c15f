# A few slow queries get most quick ones refused (partly open)

The [last sections](#cause-most-queries-were-outside-the-windows) describe the current windows. Their low target
now [applies only under congestion](slow-rounds-shrink-query-windows.md).

**Found by** the `admission4` tester, a model. Script: `history/slow_queries_throttle_quick_queries`.

**Symptom.** One of nine nodes answered 200 queries a second over 24 vats, across a round trip of 120 ms. Beside four slow queries a second,
56% of them got `overloaded`. Before [queries had windows](queries-starve-calls.md), none did.
A stall has the same effect, because refusals keep the windows in force. In `known_issue_wide_queries_on_slow_links_are_not_refused_after_a_pause`,
21 to 74 of 200 queries have a result in each of the six seconds after a pause of 0.6 s.

**Cause.** `Executor::finish` does not count a query's result as a completion. So late queries shrink the windows, and quick ones never grow them.
With nine nodes, that of a vat holds 3 to 12 such queries.

## Failed fixes

`scale/query_burst_stops_calls` passes only because the windows stay small. It needs a median call of at most 5 s. These are debug builds,
in concurrent runs on a shared machine whose load changed between the rows.

| A result grows the windows | Median call with; without it | This bug |
|---|---|---|
| Always, as a commit does | 6.7 to 9.6 s; 0.4 to 3.0 s, in six runs each | The test passes, and 99.5 to 100% of the script's queries |
| Only under 200 ms, or only without a restart, or both | 3.2 to 10.0 s in ten runs; 1.2 and 7.0 s | Not run |
| Only within twice the lowest latency of its method | 7.8 to 18.2 s; 4.3 to 7.8 s, in six runs each | The test still fails |

Under 4% of the finished queries of that burst had restarted, so restarts do not reveal it. A fix must tell the latency of a link from that of a queue.
The transport's round-trip time could do that, and is untried.

The windows stay, since the earlier bug was worse: it stopped calls, on any network. This one refuses only queries, and ends at most 11 s after the last slow one.

## Refusals that never ended (fixed)

After one stall, the windows' own refusals and queueing kept them in force for as long as the load lasted. The wait for a window no longer makes a query slow, and refusals
count only for 10 s after a slow one. Test: `refusals_of_wide_queries_end_after_a_pause`, which fails without that.

With 1 s instead of 10, the known issue's test passed too, but `scale/query_burst_stops_calls` failed 3 of 6 runs, with medians of 8 to 12 s.
By reading, a lasting excess of queries can now suspend the windows every 11 s, until queries are slow again.

## A lasting excess of queries stopped calls (fixed)

The `last4` tester, a model, measured that case with `scale/lasting_query_overload_stops_calls`. By reading, the fix above seemed to be its cause.

| Longest time without a commit, on a shared machine | f7b9381 | 49a757f |
|---|---|---|
| 30 s of queries, repeated for 20 s | 2.3 s | 13.9 s and 29.3 s |
| 40 s of queries, repeated for 60 s | 0.4 s | 14.7 s |

### Failed fix: grow the windows in steps

The windows stayed in force while any query found one full. A node doubled them every 250 ms. When the mean latency of its queued queries, from their admission on,
exceeded 400 ms or rose by 50 ms, they returned to their original size for a backoff. These are debug builds on a shared machine, whose load changed between the runs.

| Variant | Longest time without a commit | Median call of `scale/query_burst_stops_calls` |
|---|---|---|
| Unchanged | 0.5, 12.4 and 28.1 s | 0.1 and 1.5 s |
| Steps from the start, with a backoff of 4 s | 1.3 and 1.7 s | 2.3 and 2.4 s |
| Steps after 10 s, with a backoff of 10 s | 1.6, 28.3 and 29.9 s | 0.1, 0.2 and 1.1 s |

The last row ran together with the unchanged build's 28.1 s. A gap of 28 s in a load of 30 s appears to start before the windows can lapse or grow.
So their lapse is probably not the only cause. An untested lead is the backlog that a node admits before it has seen 8 slow queries.

The first variant passed `known_issue_wide_queries_on_slow_links_are_not_refused_after_a_pause`. In `history/slow_queries_throttle_quick_queries` it refused 496
of 3,000 queries instead of 1,687, which still fails. In eight further runs beside the unchanged build it exceeded 3 s three times, with at most 27.5 s, and that build four times, with at most 9.0 s. Neither variant was kept.

### Cause: most queries were outside the windows

A temporary log counted each node's transactions by phase, once a second. Nine nodes had 5,000 to 35,000 queries in a round of fetches, and at most 400 of them
were in a window. None held a reservation. So calls waited for no lock of a query, but for nodes that were busy with those rounds. Queries passed the windows in three ways:

- Before the limit started. About 4,800 were in flight after one second.
- When one of their timelines was suspected. The backlog caused that suspicion, so this sustained it.
- When the limit lapsed, since stalled queries have no turns. The inflated round trip had also raised the target latency from 400 to 1,600 ms.

### Fix

- Each inline query over several vats enters the windows, always. One that needs a suspected timeline first waits, without a fetch.
- A result grows the windows, and a late round shrinks those that are half full. The target is for one round: 50 ms above an estimate of the links,
  from the lowest recent reply time of each timeline and the lowest recent round trip. Until a round is late, the windows double with each round trip.
- The node remembers the window that refused a query, and refuses its repeats before their execution.

Debug builds on a shared machine, with 60 calls offered each second. Each row includes those above it.

| Build | Runs | Longest time without a commit | Commits a second |
|---|---|---|---|
| Unchanged | 3 | 27.8 to 29.8 s | 0.03 to 0.3 |
| No way around the windows, and a target of 200 to 300 ms | 3 | 2.0 to 5.4 s | 5 to 10 |
| Instead, twice the lowest reply time plus 30 to 100 ms | 5 | 1.0 to 4.9 s | 4 to 20 |
| Instead, the lowest reply time plus 50 ms | 2 | 0.7 and 0.8 s | 33 and 56 |
| Repeats refused before their execution | 6 | 0.4 to 0.8 s | 57 to 59 |

With a target above that of streams, the windows of the calls shrank to one call. The lowest reply time includes a part of a standing queue, so a factor of 2 raised
the target to over 200 ms. A larger minimum for the windows of streams gave no clear gain. Refusals by the estimated delay hit a window that was still growing,
so during a burst only the actual wait counts.

The final build had at most 0.9 s without a commit in five runs. The median call of `scale/query_burst_stops_calls`, whose limit is 5 s, took
0.3, 0.3, 1.2, 1.9, 3.6, 6.8 s with it, and 5.2, 8.7, 9.4 s without it.

**Tests.** `calls_commit_in_each_second_of_a_lasting_query_overload` needs a higher cost for each byte than the simulator's default. Its load committed no call after the
first second without the fix, and commits 29 to 55 of 60 with it. `wide_queries_on_slow_links_are_not_refused_after_a_pause` is the former test of the known issue,
unchanged. It includes what `refusals_of_wide_queries_end_after_a_pause` checked 9 s later. Only the script covers the refusal of repeats.

**Cost.** Each query over several vats updates its windows, which was not timed. Until a failed node is suspected, the queries that wait for it can fill a window and delay others.
Queries get smaller windows when calls saturate the cluster, or when their rounds wait for locks.

### Still open

`history/slow_queries_throttle_quick_queries` refuses about 150 of 3,000 queries instead of 1,687. With twice the lowest reply time in the target it refused none, in one run.
Its control passed in one run. The cause of the remaining refusals is not confirmed.

With twice the test's cost for each byte, the simulator committed no call under the same 3,000 queries a second, also with an early version of the fix.
