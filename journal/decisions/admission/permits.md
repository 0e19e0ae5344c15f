# Permits that follow reported queues replace the congestion windows

## Problem

Six kinds of congestion window bounded the transactions in flight, and each shrank when total latency exceeded a target. Beside them stood a backlog rule for
conflicts, a cache of refused queries and an estimator of link latencies. Latency does not say whose work has caused it. So slow disks shrank a hot object's
window to one call, and so did the one-vat calls of an overloaded node, which no window limited. [simulated-cpu-time.md](../testing/simulated-cpu-time.md) reproduces both,
and a third collapse of wide payments.

## Design

`admission/limits.rs` has one kind of limit, for five resources, and `executor/permits.rs` takes their slots. [The manual](../../../docs/overload.md#permits) lists them.

- The driver passes the duration of each step to the core. A leader adds its log and its sequencer's queue, and sends a report only above half of the target.
  A node below that sends nothing. A root measures the lock queue itself, as the age of its reservation.
- Each limit queues in the `FairQueue` of turns and jobs, with one flow per class. It refuses only after a report above the target.
- The byte budget of large commits is a part of the permit. The fetch window stays, since it is flow control in bytes, and so does the queue of jobs.

The study proposed CoDel for the shedding. We kept the predictive rule, because [its refusals are quicker](admission.md), and took from CoDel only the minimum over recent steps.
Also not built: pacing below one slot, and any signal for a saturated network or relay. One-way delays between nodes would give that, but a link that becomes slower would look like load.

## What failed

All figures are from the simulator, one seed each unless several are listed. "Furlong" is its mix on 9 nodes at a slowdown of 20, from 7,000 to 14,000/s. It offers 168 hot purchases/s before.

| Attempt | Result | Now |
|---|---|---|
| A leader reports its step time, and only cross-vat transactions count against limits | Furlong keeps 10 hot purchases/s, against 50 with the windows. One-vat calls take whatever the limits free | The next two rows |
| Every turn also takes a slot of the node | 50/s. Purchases pass that limit, and are then refused by their leaders' | |
| Only the source with the most work gets the whole load, and the others a proportional part | 153/s | Kept |
| One limit for a node's turns and permits, which stops all new turns | In `contention`, the p99 of one-vat turns rose from 120 to 650 ms and from 80 to 247 ms in two of eight seeds, and a third had refusals | Two limits |
| No limit until the first report | Under 12 times the capacity in queries, a step of the hot leader took seconds before a report left. No call committed within 1 s | An initial size, which doubles without refusals |
| Calls and queries share a leader's limit, and take turns | 0 to 19 of 60 calls/s committed within 1 s beside that query load | A limit for each: 28 to 46 |
| A transaction waits for its fullest limit, and then takes all | A limit of 4.8 had 49 slots in use | It may overdraw the others twofold |
| The lock queue also shrinks the limit of commits | Wide payments end at 122 to 201/s in four seeds, against 173 to 485 | Dropped |
| A call keeps its leaders' slots while it waits for the limit of locks | 264 to 560/s against 293 to 571 | It holds nothing |
| That wait is refused after 60 ms, like the others | 5 attempts per commit, since each refused call has wasted one and returns. Seed 1 fell to 240/s | 750 ms: at least 423/s |
| The lock target follows `slow_sync_time` | 7 refusals with syncs of 60 ms: that figure is zero unless syncs stall | It follows the measured sync time |
| A target step of 10, 20, 30, 40 or 80 ms | Longer steps commit more in a burst, and at 30 ms it had up to 37 recoveries | 25 ms |

The initial sizes, 450 slots for a leader and 16 for locks, were chosen among three values each with which the existing tests pass.

## Comparison

The windows are those of 8bcf3f8b. Each figure is one run.

| Simulator | Windows | Permits |
|---|---|---|
| Furlong at 14,000/s, seconds 5 to 8 of the burst: hot; other purchases per second | 72; 119 | 160; 394 |
| The same at 35,000/s | 51; 62 | 124; 291 |
| Hot purchases/s in the third and fourth second after that burst | 75 | 160 |
| Syncs of 60 ms, seconds 9 to 12: hot purchases/s | 6 | All 128 |
| Round trips of 70 ms | Nothing refused at 5,000/s | Nothing refused at 20,000/s |
| Wide payments: the worst second of the burst and after it | 266 | At least 320 |
| Wide queries beside slow writers: results, of 1,600 | 191 | 1,600 |
| A burst of 9,000 payments/s on 24 small machines: commits within 2 s | 4,830 to 5,449 | 8,160, shortly before the final constants |

The real processes shared a machine with a load average of 60 to 70, so their figures are only indications. Those of the windows are earlier runs on a quieter machine.

| Real processes | Windows | Permits |
|---|---|---|
| 3 nodes with syncs of 60 ms: hot purchases/s, of 121 | 7 | 120 |
| Slow queries beside 3,000 quick ones over distant vats: refusals | About 150 | 0 |
| 9 nodes on 2 cores, 50,000/s: served one-vat calls; purchases; hot purchases | 71 and 81%; 5 and 7%; 1% | 33%; 18%; 7% |
| `backlog_outlasts_short_fault`: slow or refused requests after the pause | 9 to 36%, and sometimes none | 3%, and 13% on a debug build |

## Still open

- **Purchases keep less than 80% in a long or severe overload.** Over 20 s at 35,000/s, the simulator commits 116 hot purchases/s against 161 before, and 276 others against 375.
  Its clients have no retry budget, and queries rise from 68 to 275/s on their own share. The 9 real nodes commit 83 hot purchases/s, where an unchanged mix would have about 390.
  In a burst of 10 s there, the median purchase waited 476 ms for its votes, 374 ms for its decision and 615 ms for locks, with 1,428 recoveries and 369 closed streams.
  So the limits admit too much. Our guess is that step times miss the wait for a core, also that of the log's thread. A leader could report the age of its oldest
  uncommitted entry above the measured sync time; that is untried. [mixed-overload.md](mixed-overload.md) later found the causes.
- Callers that repeat refusals without a budget cost an execution each. With seed 4 of the wide payments, that held an earlier build at 270 to 290 commits/s of 400.
- A few calls that are in flight when a burst begins still take over 250 ms, in 8 of 10 seeds of an earlier build.
- Backfills still take a constant share of the thread.
