# The first speed work against 0.5.0 and PostgreSQL

3e181101 against 0448aee4, in three alternating rounds on 12 cores of a machine that ran nothing else (AMD EPYC, family 25), with the generator on 4 others. Trials take 8 s. All 17 searches of Vatline
had no violation. The host withheld cores during those marked *: 147 and 92 s of steal time, against at most 2 s in the others.

| Highest rate at a p99 of 100 ms (CPU µs) | Round 1 | Round 2 | Round 3 | Against PostgreSQL |
|---|---|---|---|---|
| PostgreSQL 18.6, one shard, best variant | 164,180 (59) | 150,658 (64) | 151,508 (63) | |
| 0.5.0, ordinary build, 9 nodes | 148,015 (65) | 154,130 (63) | 135,118 (71) | 0.90, 1.02, 0.89 |
| Ordinary build, 9 nodes | 183,289 (47) | 161,288 (56) | Not run | 1.12, 1.07 |
| **Profile-guided, 9 nodes** | 161,309 (50) | 227,779 (42) | 200,072 (43) | **0.98, 1.51, 1.32** |
| **Profile-guided, 3 nodes with shards** | 200,696 (46)* | 208,852 (46) | 190,948 (48) | **1.22, 1.39, 1.26** |
| `hot-object`, 0.5.0, ordinary build | 23,156 (290) | 26,288 (260) | 30,101 (225) | |
| `hot-object`, profile-guided | 14,364 (392)* | 38,904 (172) | 42,375 (160) | |

- **Much of the gain is the profile.** Between ordinary builds it is 1.24 and 1.05 times. 0.5.0 was not measured with a profile. `hot-object` is one of the loads that train it, and Furlong is not.
- 0.5.0 has 0.9 times PostgreSQL's rate here, and had 0.72 in [the earlier table](time-table-of-0-5-0.md), on another machine.
- The CPU times are at each search's own highest rate. The order within a round was fixed.
- An earlier search at ed9275c8 gave 191,083/s on 3 nodes, against PostgreSQL's 149,896. Its runs of 9 nodes (91,728/s) and of the hot object (23,985/s) were disturbed by the host.

## The trials

Each is the offered rate in thousands, and the highest p99 in ms.

| Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 0.5.0 | 100:48 200:6369 141:98 168:225 154:693 148:95 | 100:48 200:2302 141:55 168:120 154:97 161:366 | 100:67 200:6259 141:248 119:43 130:39 135:76 |
| Ordinary | 100:25 200:102 141:42 168:71 183:74 192:119 | 100:27 200:1654 141:47 168:226 154:58 161:50 | |
| Guided, 9 | 100:20 200:220 141:25 168:159 154:29 161:62 | 100:26 200:64 400:7270 283:3617 238:1108 218:61 228:60 | 100:25 200:71 400:8765 283:6844 238:6300 218:765 209:715 |
| Guided, 3 | 100:23 200:62 400:none 283:none 238:none 218:none 209:9961 | 100:20 200:60 400:9372 283:3942 238:4477 218:136 209:56 | 100:24 200:686 141:37 168:59 183:52 192:57 |
| Hot, 0.5.0 | 15:43 30:166 21:35 25:204 23:29 24:114 | 15:16 30:110 21:22 25:82 28:145 26:58 | 15:16 30:37 60:none 42:1281 36:494 33:3396 31:1378 |
| Hot, guided | 15:118 8:61 11:18 13:20 14:41 14:20 | 15:14 30:22 60:806 42:212 36:50 39:27 41:126 | 15:13 30:16 60:118 42:51 50:226 46:334 44:129 |

## What stands in the way

- Twice PostgreSQL is 300,000/s, which leaves about 32 µs per transaction at the 80% of the cores that these runs used. A transaction takes 42 to 50, and [the profile is flat](flat-purchase.md).
- The p99 jumps between adjacent rates, which suggests stalls. That is unconfirmed, because a report keeps no details of a failed trial.
- The hot object needs [execution outside the sequencer](../streams/sequencer-cost.md#open).

## Next

1. The [collapse at ten times the data](time-table-with-stages.md#with-the-shorter-commit-path-on-noisy-machines): test whether verdicts of degradation cause it.
2. Keep the timeline of each failed trial, and trace the stalls. Add QuickJS to the profile-guided build.
3. Execute only the hot method at the sequencer, and build the rule that a one-vat call is no attempt.
4. The sorted stream of many vats, for repairs, backups and restores.
5. Not begun: the exact names of the central types, one log for all shards, votes that return rows, and the shorter manual.
