# One follower first

## Problem

On small machines a frame costs far more CPU time than a turn, and replication was 77% of the frames of the Furlong mix: four
for each entry, of which a commit needs two.

## Decision

Every follower still gets every entry, in order. Only the timing changes: for a follower that the majority does not need, the
entry and its acknowledgement wait for the next frame of replication between the two nodes, at the latest the heartbeat. To Raft this is a slow
link. A test runs the steady-state path and the `raft` crate side by side on 96 faulty schedules, and requires the same state and
messages after each input. It was written first, and found no difference before or after.

- **Which follower.** The one with the lowest mean latency, which is halved if a frame to it leaves anyway.
- **Load.** A follower that the node has not waited for in 250 ms is asked too. At low load that is every follower, so the faster
  wins. Under load it costs a few frames and keeps the estimates current. There is no threshold on the rate.
- **Hedging.** At twice the mean latency, the others get an empty `Append`, which takes the deferred entries with it. The leader's own sync is timed as well,
  because one follower is no majority without it.

## Measurements

`vatline-simulator --peak 60 --hot-rate 120 --cold-rate 280 --extra-rate 50 --single-rate 4600 --seconds 8 --count 3`, with the commit of 11
trips. Frames are between nodes, per request. Latencies are p99 in ms, over the seeds.

| Variant | Frames | Ordinary purchase | One timeline |
|---|---|---|---|
| Before | 6.50 | 39 to 42 | 12 to 13 |
| Both followers, with hedging | 6.55 | 39 to 42 | 12 to 13 |
| Sample interval 50 ms | 4.51 | 37 to 38 | 12 to 13 |
| **250 ms, hedge at 2 times the mean** | **4.40** | 36 to 39 | 12 to 13 |
| Hedge at 1.5 times | 4.41 | 36 to 39 | 12 |
| Hedge at 3 times | 4.39 | 36 to 40 | 13 to 14 |
| Before, at three times the rate | 4.72 | 104 to 105 | 29 to 30 |
| After, at three times the rate | 3.70 | 66 to 68 | 21 to 23 |

Deferring the entries that nobody waits for changed nothing there, because that scenario has so few timelines that a decision
always shares a later entry. On idle timelines (`costs.rs`) a purchase fell from a bound of 66 frames to 54, and a hot purchase on 9 nodes from one of 28 to 17.

`bench furlong --rate 3000 --scale 0.05 --duration 10` on 9 local nodes, in three alternating pairs. Other work overloaded the machine
three times over, which itself batches frames, so the latencies mean nothing. No run had a violation.

| Per transaction | Before | After |
|---|---|---|
| Frames | 4.01, 3.29, 2.31 | 2.71, 2.06, 2.09 |
| Syncs | 0.96, 0.68, 0.44 | 0.82, 0.50, 0.55 |
| CPU µs | 630, 512, 364 | 551, 410, 372 |

## Costs and what remains

- It saves a third of the frames, not half. One-timeline calls now need about 1.8 of the 4.4. The rest are purchases and heartbeats.
- A wide transaction waits for the slowest of many single followers. In `contention`, the p99 of the shape with 37 timelines rose
  from about 150 to 195 ms, while frames fell by 12 to 26% in all nine shapes.
- After a failover, the follower that lags must first catch up.
- It was not measured on a real network, where the faster of two may be worth more. `Config::follower_sample_interval` of zero asks all followers.

## A follower that is down

The steady-state path required every member to replicate, so each entry took the general path of `raft` exactly while a zone was down. A stream now keeps a paused member, and sends it nothing.
Its answer to a probe ends the stream. The test that compares both paths pauses members at random.
