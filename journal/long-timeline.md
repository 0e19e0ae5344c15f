# 200 million turns on one timeline

## Problem

A timeline's age must cost nothing: restart time, move time, memory and disk use within 1.2 times those at 2 million turns.

## Result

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
reached its final size. Nothing was changed, since the log's size is bounded by the checkpoint settings. The times should be
measured again on a quiet machine.
