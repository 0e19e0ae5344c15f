# 200 million turns on one timeline

## Problem

A timeline's age must cost nothing: restart time, move time, memory and disk use within 1.2 times those at 2 million turns.

## The first run

`vatline bench long-timeline` at commit ba02471, 4 nodes and the generator pinned to 6 cores. Other work kept the 32 cores
at a load average of 70 to 110. The run took 42 minutes, at 79,000 turns/s. All balances and the outcomes of the first 100
calls were right. A control run went to only 8 million.

| | 2 million | 200 million | Ratio | Control: 2 million | 8 million | Ratio |
|---|---|---|---|---|---|---|
| Restart, median of 5 (range), ms | 149 (137-366) | 178 (123-392) | 1.20 | 179 (139-311) | 136 (113-224) | 0.76 |
| Move, median of 5 (range), ms | 92 (66-261) | 111 (90-245) | 1.21 | 160 (108-224) | 73 (49-190) | 0.46 |
| Memory, MiB | 215 | 248 | 1.16 | 238 | 242 | 1.02 |
| Disk, MiB | 101 | 122 | 1.21 | 93 | 114 | 1.22 |

Move time and disk use miss the bound by 0.01. The control suggests that age is not the cause:

- The times at 2 million differ between the two runs by as much as, or more than, they differ from those at 200 million.
- Disk use has the same ratio at 8 million. After 200 million turns the state store had 1.7 MiB, against 1.3 MiB after 8
  million; the rest is the log and its spare segments.

I had taken 2 million turns for a steady state. They are only a few checkpoints of 64 MiB, and the log had evidently not
reached its final size.

## What grew, and what was noise

| Figure | Cause | Change |
|---|---|---|
| Disk | Segments had 8 or 16 MiB, and four of them are partly filled or spare, so the size moved in steps of 8 to 16%. Spares were also kept up to 1.5 times the recent size, so the slowest checkpoint of a node's life set its disk use for good. | Segments of a 32nd of the log, and a limit on retained and spare bytes together |
| Move, restart | Nothing grew. The ages were measured 40 minutes apart, with 5 samples each. | Two clusters, whose samples alternate |
| Memory | The leader's entries are one block of 40 to 80 MiB per checkpoint. Such blocks rarely fit the gaps of earlier ones, and a busy node purges every 10 minutes, so it rose from 433 to 529 MiB between purges. | Blocks above 16 MiB go back to the kernel. At about 60,000 turns/s that gave 250 to 316 MiB. |

| Run, as ratios of 200 to 2 million turns | Restart | Move | Memory | Disk |
|---|---|---|---|---|
| First: medians of 5 | 1.20 | 1.21 | 1.16 | 1.21 |
| Smaller segments, alternating: medians of 15 | **1.25** | 0.99 | 1.04 | 1.03 |
| And the allocator's limit: means of 40 | 1.02 | 1.02 | 1.16 | 1.01 |
| The same run, medians | 0.98 | 1.02 | | |

The second run missed on restarts, although recovery itself took 78 to 87 ms in the old timeline's nodes and 93 to 94 ms in
the young one's (medians). The rest is reconnection, in steps of 50 ms, and elections, in steps of 120 ms. The samples
cluster near 135, 185 and 310 ms, and a median of 15 jumps between the first two. We chose the mean and 40 samples after
that miss and before the third run, whose medians agree.

The 1.04 for memory was luck, since the sample came soon after a purge; the peak of that run was 1.21 times the baseline.
The third run is lower throughout, but its highest peak, 444 MiB, is 1.28 times its baseline. Its peaks per three minutes
were 373, 395, 395, 389, 433, 439, 434, 430, 444, 378 and 402 MiB. We did not find what makes them differ; the baseline is
the peak of only 8 s.

## The peaks follow the rate

A later run recorded the leader's resident size each second, next to its entries in memory and its rate of writes. Without the
entries it was 250 MiB at 4 to 7 MB/s, 297 MiB at 8 to 9 MB/s, and 372 MiB in one interval at 12.7 MB/s, after which it fell back.
The closed loop ran as fast as the shared cores allowed, a leader keeps 2 to 3 s of row history, and a busy heap is purged only
every 10 minutes. So a peak over 40 minutes is that of the fastest seconds, and a baseline of 8 s has fewer of those.

To test that, the benchmark got a `--rate`. At 80,000 turns/s the peaks of ten successive periods of 20 million turns were 348, 370,
358, 364, 360, 360, 361, 367, 365 and 365 MiB. The peak at any age was 1.13 times the baseline. Nothing in the node was changed
for it. The rate limit came after the miss, and a run without it can still exceed 1.2.
