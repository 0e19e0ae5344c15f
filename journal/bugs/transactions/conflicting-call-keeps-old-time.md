# A call that kept conflicting committed with an earlier time

The `review3` reviewer, a model, found it among the costs of [an earlier fix](new-time-starves-retries.md). Script: `history/conflicting_call_keeps_old_time`.

**Symptom.** The third execution of a call, and each later one, had the `Date.now()` of the second, however long it had waited.

**Cause.** A retry reserved only what the last execution had used. Keys that derive from the time stayed within that only if the time stayed too.

**Fix.** A call keeps a time for at most 100 ms, as it does between fetches. If its keys differ between two consecutive rounds of reservations, its job
also reserves each further row and range as it fetches them (`executor/growing_reservations.rs`). An inline execution reads local rows without a fetch,
so after 8 rounds such a call gets a job. The separate time of timers is gone.

| Option | Verdict |
|---|---|
| Keep the time only if the keys change | The scan up to `Date.now()` would still have an old one |
| Reserve whole collections | The time can also select an object |
| Predict with a future time, reserve, and wait for it | Holds locks while it sleeps, which lengthens the waits that the prediction must cover |
| **Reserve while fetching** | Chosen, and the only one built |

Such a fetch waits only for prepared attempts. If it waited for an older reservation, it could hold the thread that the owner needs. The commit is then
refused instead, and the next round waits without a thread.

**Costs.** A fetched row may be written later, so it is reserved whole and exclusively; a scan reserves all of its requested range. New rows are not
prefetched, and each such fetch sends the timeline's whole lock set. `FetchMode::Reserve` has one more flag. Calls with at most one conflict only keep
their lock sets longer.

24 quick and 3 slow callers updated entries under `Date.now() / 50` in three maps for 12 s, on 5 nodes of a debug build and a busy machine. Every sum was right.

| Three alternating runs | Before | After |
|---|---|---|
| Quick commits | 3,598, 3,865, 3,383 | 2,624 (and 13 `overloaded`), 3,084, 3,338 |
| The slowest of them, in s | 0.34, 0.25, 0.35 | 1.06, 0.78, 0.89 |
| Slow commits | 19, 24, 24 | 25, 27, 28 |

**Queries.** A query that holds reservations still keeps its time. It commits nothing, and that time is between its request and its answer.

**Test.** `retries::call_that_keeps_conflicting_commits_with_the_time_of_its_last_execution` failed before the fix with a time 257 ms old. It also requires
the third execution to commit. `history/scan_until_now_starves` still passes.
