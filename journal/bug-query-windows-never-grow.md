# A few slow queries get most quick ones refused (open)

**Found by** the `admission4` tester, a model. Script: `history/slow_queries_throttle_quick_queries`.

**Symptom.** One of nine nodes answered 200 queries a second over 24 vats, across a round trip of 120 ms. Beside four slow queries a second,
56% of them got `overloaded`. Before [queries had windows](bug-queries-starve-calls.md), none did.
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

## Open: a lasting excess of queries stops calls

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
