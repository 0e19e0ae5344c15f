# After a burst, wide payments kept conflicting with their own stream

**Found by** the review of release 0.4.0 (D38). There is no script; the simulator reproduces it.

**Symptom.** Payments over 10 to 40 vats share four hot accounts. After a burst of 3 s, in which a leader is killed, refusals for contended objects lasted for 7 to over 15 s.
Some payments never committed, although their callers repeated them for 10 s. The nodes were saturated, and made two to four attempts for each commit.

**Cause.** About a third of the payments use no hot account, so they commit outside the stream. After a conflict, such a call reserves all of its rows, and holds them while it waits for
the last. That took 200 to 400 ms, in which it refused several calls of the stream. Their reservations and branches then stopped the next calls outside.
Reservations outside the stream caused most of the stream's refusals. The limits for locks stayed at their minimum, which still admitted too many such calls.

On 24 nodes, so many rows became hot for a few seconds that nearly all payments joined the stream. The cluster then committed 550 a second, against 130 to 340 in the mixed state.

**Fix.** While the limit for the locks of one of its timelines is loaded, a call with a conflict retries in the stream whose calls have recently reserved in its timelines (`choose_retry_stream`).
The root alone decides that, so no message changes. No limit or queue was added.

## Options

Nine small machines in the simulator, with 100 payments a second and 500 in seconds 1 to 3. Each row is seed 1.

| Variant | Never committed | Last second with a slow payment | Mean latency, s |
|---|---|---|---|
| Before | 11 | 13 | 2.52 |
| The limit for locks may shrink to 1 | 6 | 12 | 1.67 |
| A first attempt also needs the slots of loaded locks | 7 | 12 | 2.28 |
| Only the first attempt of a repeat needs them | 5 | 11 | 2.10 |
| A reservation names the latest stream of its sequencer | 11 | 13 | 2.52 |
| Conflicts add less to [the score](../streams/repeat-loses-its-locks.md#conflicts-made-calls-commit-alone) | 0 | 9 | 1.45 |
| A retry joins the stream that its method has last used | 0 | 3 | 0.32 |
| **A retry joins the stream that conflicts in its timelines** | 0 | 3 | 0.32 |

So no correction of the permits that we tried was enough. The choice by method was dropped, because it sends the calls of unrelated vats to a busy sequencer.
Moving calls with hot rows to an older stream as well gained nothing.

**Test.** `tests/wide_payments.rs` (simulator), with two seeds each. The burst ends at 4 s.

| Nodes | Last slow payment before the fix, s | After it | Never committed before | After |
|---|---|---|---|---|
| 5 | 8.6, 7.9 | 4.5, 4.3 | 0, 0 | 0, 0 |
| 24 | 11.0, 11.0, which is the end of the run | 5.7, 4.8 | 7, 1 | 0, 0 |

A tester, which is a model, later ran that load on real processes of 8a25e218, which shared 4 cores. Every payment committed, also with 0.4.0, and all balances were exact.

| Nodes | Last slow payment with 0.4.0, s | With 8a25e218 |
|---|---|---|
| 5 | 8.4, 4.4 | 3.7, 3.7 |
| 24 | 10.8 | 4.9 |

In `bench contention`, refusals ended 0.1 to 1.7 s after the burst in five runs, and 0.6 to 5.4 s in four of 0.4.0. Its target for the p99 was missed in two of the five.

**Cost.** Such a retry adds an execution to the sequencer, and depends on it although it uses none of its objects. If that sequencer is lost, the call's objects stay locked
until the stream is closed, like those of its other calls.
