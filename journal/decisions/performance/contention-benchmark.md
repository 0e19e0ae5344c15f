# A contention benchmark that a design cannot be fitted to

## Problem

The hot path was tuned on `bench furlong` and `bench hot-object`, and other contended applications collapsed on it: a
counter that is set once, wide calls, skewed callers, a catalog that sells out. Any fixed benchmark would be fitted again.

## Decisions

| Question | Choice | Instead of |
|---|---|---|
| What the simulator executes | The benchmark's TypeScript on the script engine, with its clocks disabled. A test shows that one seed gives one trace. The steady phase costs about 15 CPU seconds per seed on 60 nodes | A second definition in the simulator's step language, which would have to imitate how serial numbers flow into other objects. Not built |
| What the two drivers share | Everything above `ScheduleRunner`: shapes, phases, verifier and figures. The simulated client uses the real client's retry budget | `driver::Workload`, which is tied to Tokio and real time |
| Verification | Every cell counts up and every result holds its values, so one graph checks strict serializability. Counter additions return nothing, so counter reads get only real-time bounds | Final sums, which miss torn and stale reads |
| How long callers retry | 1 s | 10 s. A burst of 3 s at 3 times the capacity leaves 6 s of work, so no design could recover in 2 s |
| The cost of a request in the simulator | Requests that wait for one iteration share 20 frames, as responses already did. Other scenarios are unchanged | 240 µs each, at which 4,200 requests a second fill a core before it refuses any |

## Wrong guesses

- Sell-outs in the capacity trials ended the search early: seed 5 had a capacity of 1,269/s and committed 163% of it in the
  burst. Only the steady phase has them now, and that seed has 3,087/s. The trials start cold and stop at the first shortfall,
  so they still underestimate: 11 of 50 seeds exceed 100%, up to 191%. Read the burst's share together with the capacity.
- Subtracting an idle cluster's frames gave a one-timeline call −0.3 frames, because each of its frames replaces a heartbeat.
  With heartbeats off it has 4.
- The simulator's check for a spinning node failed on saturated nodes, which have new input at each iteration. It now counts
  only iterations without input, and both runs that had failed finish.

## Baseline

The runtime is that of ace77cc: the hot path of 0.1.0, with admission by expected delay. Seeds 1 to 50 on 60 simulated
one-core machines had no violation, and every seed missed a target. The simulator charges for frames, bytes and syncs,
not for JavaScript.

| Figure | Best | Median | Worst | Seeds that miss the target |
|---|---|---|---|---|
| p50, ms | 51 | 227 | infinite | |
| p99, ms | 104 | 1,431 | infinite in 24 | 43 |
| p99 in the first second, ms | 128 | 782 | infinite | 42 |
| Query p99, ms | 108 | 195 | 1,678 | 6, because the calls are slower still |
| Other turns, relative to a quiet timeline | 0.5 | 1.6 | 13.9 | 28 |
| Longest time without a commit, s | 0.0 | 0.3 | 1.2 | 0 |
| Frames; entries per call | 9.8; 1.3 | 64; 7.4 | 1,024; 108 | |
| Capacity, commits/s | 4,999 | 582 | 67 | |
| Commits in the burst, % of the capacity | 191 | 37 | 6 | 35 |
| Recovery, s | 0 | none within 4 s | none in 28 | 33 |

The p99 is infinite in 16 of the 17 shapes with a hot target, in 14 of the 16 with sell-outs, and in 1 of the 24 with neither.
The ratio of other turns is noisy: three seeds of one shape gave 0.5, 2.9 and 2.9. A few stalls of one simulated core
probably decide it, so use its median or a longer `--duration`.

Named shapes, seeds 1 to 3, against a control without the cause:

| Shape | Figure | With the cause | Control |
|---|---|---|---|
| `skewed-callers`, 2,000/s | p99, ms | 1,051, 230, 527 | 140, 120, 118 |
| `popular-query` | p99, ms | 95, 87, 84 | 61, 60, 51 |
| `sell-out` | p99, ms | infinite, 595, infinite | 76, 77, 135 |
| `retry-burst`, 150 to 600/s | Recovery | None in 3 of 3 | p99 of 114 to 120 ms in the steady phase |
| `node-outage` | Longest time without a commit | 3.9 s in 1 of 16 seeds | |
| `counter-reset`, 1,800/s | p99, ms | 148, 110, 302 | 165, 125, 255 |
| `stale-reads`, 400/s; 700/s | p99, ms | 95, 92, 96; 196, 144, 284 | 93, 99, 96; 182, 145, 214 |

The last two do not show in these runs the loss that similar applications had on real nodes. The rates of `skewed-callers` and
`retry-burst` are half of those that failed on real nodes: simulated machines were overloaded at 4,000/s without skew,
and at 300/s before the burst.

Nine local nodes, one run each, built with the `simulation` profile. The 32-core machine had a load average of about 45,
so these runs show that the benchmark works and little else. None had a violation.

| Run | p50 / p99, ms | First second | Query p99 | Other turns: hot, quiet | Burst |
|---|---|---|---|---|---|
| Seed 1 | 39 / 150 | 100 | 111 | 37, ratio 1.2 | 35% of 1,559/s; no recovery |
| Seed 4 | 41 / 101 | 155 | 86 | 27, 16 | |
| Seed 5 | 42 / 237 | 131 | 116 | 37, 33 | |
| `counter-reset` | 40 / 117 | 64 | 136 | 39, 28 | |
| Its control | 28 / 98 | 50 | 181 | 48, 48 | |

## Costs of a transaction

From `crates/simulator/tests/costs.rs`, on `examples/furlong` with four timelines on four leaders. Trips are the median
latency in hops of 2 ms, so those of a hot purchase include its waits for timers and for the previous batch.

| Kind | Trips | Frames | Log entries |
|---|---|---|---|
| One timeline | 4 | 4 | 1 |
| Ordinary purchase | 11 | 62 | 10.2 |
| Query | 8 | 22 | 4 |
| Hot purchase at 1,200/s on 9 nodes | 17 | 12.2 | 2.2 |
| The same on 30 nodes | 24 | 25.4 | 3.2 |

A query writes as many log entries as it reads idle timelines.
