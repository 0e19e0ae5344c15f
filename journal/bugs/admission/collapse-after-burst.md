# After a burst, transactions that shared a counter or a read committed almost nothing

**Found by** the `scale` tester, a model (D61, K13). Scripts: `scale/shared_counter_collapses_after_burst`,
`scale/shared_read_collapses_after_burst` and `scale/furlong_purchases_collapse_after_burst`.

**Symptom.** After 3 s at 2 to 5 times capacity, payments that added to one `Counter` fell from 2,300 a second to as few as 3, until all load stopped.

**Cause.** Nothing bounded the attempts in flight outside a stream. They passed the recovery timeout, and each recovery and retry cost more than
a commit. Every lock request also scanned all holders of its row, so the counter's leader slowed as the backlog grew.

**Fix.**

- The congestion window of streams now also bounds other cross-timeline transactions (`executor/attempt_windows.rs`). A node has one for all of them, and
  one for each timeline. With only the first, one slow timeline would get unrelated calls refused. With only the others, uniform overload would have no bound.
- The holders of a row are grouped by lock mode, with the sums of their additions, and range locks by range (`leader/locks/row_locks.rs`).
- A window refuses the calls that a stall has kept waiting for over 1.2 s. A call that overfills the window of a stream stays in those that admitted it.
- A waiting snapshot read is repeated once in a step, and not after each decision. See below.

## Choosing the constants

A window grows by half of its headroom, `target / latency - 1`, and at most by 4 widths for a commit. Quick commits thus outweigh the calls that wait for a paused node.

The first target was 100 ms. It passed the scripts, and failed `calls_of_a_hot_target_with_serial_numbers_as_keys_stay_in_the_stream`: a small machine
needs long batches, and takes 100 ms even for one timeline. Commits a second in the simulator with CPU costs, on 24 nodes with 3,000/s offered on a counter, for two seeds:

| Target | No window | 100 ms | 175 ms | 240 ms | 300 ms (chosen) |
|---|---|---|---|---|---|
| Commits/s | 2,644; 1,899 | 1,093; 923 | 1,484; 1,158 | 1,810; 1,532 | 2,172; 1,963 |

At first a window never shrank below its initial size. Furlong then recovered in 2 to 4 s. With a quarter of that size, it took 0 or 1 s in four runs.

## Seed 224

With the windows, this shape still committed almost nothing for 2 s of some bursts, and once for 7 s, at a load average of 90. The counter's leader had
steps of up to 0.5 s. A profile of those seconds showed queries: each repetition of a waiting read passes over all prepared additions and the history.
After the last change above, none of five runs stalled like that. We have no profile of the run of 7 s, so it may have had another cause, and
no test covers that change. One such pass still takes time in proportion to the writers, which the windows bound.

## Results

Nine nodes on five cores, at a load average of 30 to 100 on 32 cores, so every figure is noisy.

- Each script passed three times running. Commits during the burst were 77 to 195% of the measured capacity, against 10 to 15% before.
- `bench contention` ran seeds 224, 301 and 921 to 930, on a build that also logged its waiting transactions. All were verified, and all returned to their earlier
  rate. The slowest call took 2.5 s, against 48 s. The p99 was back within 2 s in nine, after about 4 s in two, and not within the run in seed 925.

**Cost.** Where a longer backlog did not collapse, it committed more. In `bursts.rs`, 5,456 calls of the burst commit within 2 s, against 11,456 without the
windows. Each cross-timeline call also has a few hash lookups for each timeline, and one that waits is executed again.

**Tests.** `burst_causes_no_recovery_and_its_backlog_ends_within_2_s` has 299 recoveries with the windows disabled, and none with them. It shows the cause
and not the lasting collapse, because the simulator charges nothing for a lock. A first version on 9 nodes passed either way.
`few_groups_give_the_conflicts_and_sums_of_any_number_of_holders` compares the lock groups with a scan, and `stall_leaves_only_four_overdue_calls` covers the refusal.

## A call that waited for a lost sequencer

`promises_hold_without_any_one_role_of_a_stream` failed on a saturated machine, with `overloaded` for a lost timeline that the call did not use. By reading, an
outdated hint let a call enter that sequencer's window before its fetches. It now does so only if the sequencer is healthy.
`call_with_an_outdated_hint_does_not_wait_for_the_window_of_a_lost_sequencer` fails without that.

## The check on ten fresh seeds

`scale/contention_bursts.py 9 '--seed 224' '--seed 301' '--seed 1301' ...` ran on a release build with the fixes of `calls-shed-for-lost-stream-window.md`.
Every run was verified. In the first round the load average was 100 to 120 on 32 cores, and the nine nodes together got 0.6 to 2.3 cores where we sampled that.
The six seeds that missed a target ran again at 70 to 85, and two of them at about 40. Each cell has the capacity, the commits/s in the burst, and the seconds until the p99 was back.

| Seed | Load average 110 | 80 | 40 |
|---|---|---|---|
| 224 | 506; 577; 1.0 | | |
| 301 | 298; 288; 1.1 | | |
| 1301 | 646; 1,188; never | 2,286; 1,721; never | 7,598; 7,872; 1.1 |
| 1302 | 102; 10; never | 3,098; 2,762; 1.0 | |
| 1303 | 488; 689; never | 1,957; 1,199; 0.8 | |
| 1304 | 112; 143; 0.4 | | |
| 1305 | 60; 169; 1.7 | | |
| 1306 | 515; 614; 0.6 | | |
| 1307 | 985; 383; never | 2,404; 2,441; 0.6 | |
| 1308 | 119; 93; 3.8 | 235; 162; 1.2 | |
| 1309 | 515; 189; 3.2 | 1,776; 561; 3.3 | 2,330; 2,048; never, and 2,729; 2,522; 1.0 |
| 1310 | 238; 157; 1.0 | | |

"Never" means not within the 5 s after the burst. In both such runs of seed 1301, the commit rate had returned and the refusals had ended. Seed 1309 took 3.3 s before those fixes too.
Seeds 1302 and 1303 already refused calls before their first bursts.

**One collapse outlasted its burst:** the first run of seed 1302, with 0.6 to 1.3 cores for all nodes. It committed 1 to 16 calls a second until its end, beside 1,500 to 3,000
executions a second. It has 500 queries a second on four hot objects, and no window bounded queries. That [was a bug](queries-starve-calls.md).

After that fix, the `review4` reviewer, a model, ran seeds 224, 301, 1302 and 1401 to 1410 once each, on a release build of 57478b3 with six shared cores for the nodes, at a load average near 55.
All were verified. The script failed five of them:

| Seeds | Result |
|---|---|
| 224, 301, 1302, 1401, 1406 to 1408, 1410 | The p99 was back after 1.0 to 3.2 s |
| 1402 to 1405 | The p99, which had been 7 to 21 ms, was not back within the run. The commit rate was, and refusals had ended, about 1 s after the burst |
| 1409 | Only 30% of the capacity committed in the burst, and 14 calls over several vats in its worst second. The p99 was back after 3.5 s |

## Calls in flight when a burst begins (open)

`known_issue_calls_before_a_burst_end_within_250_ms` fails on 9 of seeds 1 to 20, by up to 366 ms. Without a burst, the slowest call of a seed takes 121 to 216 ms.
In a trace, the late calls waited for no window. Their messages queued behind those of the admitted part of the burst, and the slowest had a conflict, and so a second attempt.
Only admitting less helps them, and the test of the same scenario requires 4,000 commits of the burst.

| Initial window of a node; of a vat | Growth | Seeds above 250 ms, of 20 | Commits of the burst, seeds 1 to 3 |
|---|---|---|---|
| 100; 25 (kept) | 1 | 9 | 4,830 to 5,449 |
| 100; 25 | 1/4 | 5 | Not run |
| 100; 12 | 1/4 | 2 | 3,208 to 3,972 |
| 100; 6 | 1/4 | 3 | 3,849 to 4,338 |
| 25; 25 | 1/8 | 5 | Not run |
| 25; 12 | 1/16 | 0 | 2,106 to 2,472 |
| 25; 25 | None | 6 | Not run |

No setting meets both limits. Priority for the messages of older attempts is untried. They share their frames and log entries with the others.
