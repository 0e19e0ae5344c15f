# Leaders stay unless moving helps

## Problem

On 12 machines with 120,000 vats, the first minute at 200,000/s had 23,624 elections without a fault. Each pauses a timeline and empties its row cache. Three rules moved leaders:

- **Shedding with unequal weights.** A node above 60,000 writes a second averaged with a weight of 0.4, and its peers with 0.05. The first node to cross saw peers that seemed idle, and shed up to
  636 of 667 vats. With equal weights, runs on 9 local nodes had 428 and 670 moves instead of 1,681 and 1,558.
- **Shedding without a benefit.** Any one lighter peer sufficed, at a ratio of 1.05, however idle the thread was. A round filled its budget with hundreds of vats of one call a second.
- **The verdict on steal time** moved all leaderships of a machine, 10,000 there, and moved them back 5 s after the steal time had passed. The worst machine lost up to 61% of its time.

The run's logs do not divide its elections among these.

## Does a verdict on steal time help?

`vatline-simulator --peak 9 --core-slowdown 16 --vats-per-shard 30 --steal-percent PERCENT`, with 8% purchases, one seed. One node's work takes 1.7 or 3 times as long. Cells are the purchases'
p50 / p99 in ms in the quarter second from 7 s, without and with a verdict.

| Rate, and utilization without steal time | None | 70%, without | With | 200%, without | With |
|---|---|---|---|---|---|
| 1,000/s, 45% | 20 / 24 | 20 / 25 | 20 / 26 | 20 / 44 | 20 / 28 |
| 3,000/s, 90% | 40 / 73 | 46 / 103 | 52 / 100 | 52 / 97 | The same run |

At its threshold of 60% the verdict gains nothing at either load. At 200% and a high load, the node's queue already makes it an outlier by the other measurements. That leaves a tail of 44 ms against 28
under extreme steal time at a low load, for two elections per vat and episode. The verdict is deleted.

## Decision

| Rule | Reason |
|---|---|
| One weight of 0.2, and no round until the average is within a quarter of the latest second | Averages are comparable, and follow a move within seconds |
| A thread that is under 70% busy sheds nothing. The faster policy starts at 90%, instead of 60,000 writes a second | A move can only remove a queue. The constant fitted one processor |
| The load must exceed the mean peer's too, by 15% at least | One light peer does not make the others a bottleneck |
| A round moves the heaviest 32 timelines or 3%, and only if they carry 2% of the load | With skewed traffic, the rest costs most of the elections and moves little |
| Loads are weighted by steal time: a peer's always, the node's own only when it is saturated | It then sheds the part that it cannot serve, and nothing has to move back |
| Nothing is shed for 30 s after a peer's suspicion | A returning node is light only until its leaderships are back |
| A slow node transfers a sixteenth per tick, heaviest first, and only in ticks with an outlier | If its own queue was the cause, the first transfers end it |

Busy time is the thread's CPU time, scaled by steal time, plus its time in the kernel's run queue. So another process on the same core counts too.

## A slow disk under load

Only syncs with at most 256 KiB before them were timed, so that a bulk load would not look like a slow disk. But a slow disk causes that backlog: with 100 ms per sync, 2.6 MB/s suffice. At 10,000/s such a node was
not degraded within 19 s, and the purchase p99 rose from 86 to 492 ms.

| Option | Verdict |
|---|---|
| Subtract the bytes at an assumed bandwidth | Any constant either hides a slow disk at a high rate, or blames a cloud disk for a bulk load. Not built |
| Time every sync, and excuse a node that logs 1.5 times as much as the median peer | Chosen. Followers log the same bytes, so equal rates make the times comparable |

Timeouts still follow only the small syncs.
