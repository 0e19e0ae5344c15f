# Slow nodes and cut links

## Problem

On 60 machines at 5,000/s, delaying one node's packets by 100 ms raised the purchase p99 from 41 to 588 ms, and the node kept
its leaderships. In the simulator, one cut link between nodes that share no timeline made calls fail with
`timeline_unavailable`. The failure detector knew only silence, and only of the six or so peers of a node.

## Each node judges itself

Peers could report scores to the directory, which would change the preferred leaders. That needs the directory's majority,
and a record of the preferences to restore. Or each node could judge its peers, but most nodes get no heartbeats from a given one,
and two opinions can pass a leadership back and forth. Neither was built.

A slow node sees all of its round trips rise, and each peer sees one. So it can reach the verdict alone. The clock samples in
heartbeats already contain the round trip, so measuring costs no packet. One bit in every transaction message tells the other
nodes, which then send to the second replica. Otherwise each would pay the delay once for each of that node's timelines.

**57 one-core machines,** `bench furlong --rate 5000`, a development build, one run of 75 s without a violation. One node's
packets were delayed by 100 ms from 9 to 44 s. It was degraded after 3.4 s, recovered 5.2 s after the end, and no other node was
degraded. The purchase p99 in ms, for each 5 s:

| Before | 5 to 20 s | 20 to 45 s | After the delay |
|---|---|---|---|
| 39 | 328, 344, 119 | 55, 55, 45, 61, 41 | 47, 37, 43, 39, 63, 37 |

From 11 s after the fault, the mean of these is 1.18 times that of the clean intervals, and the median 1.41 times. Clients still
learn each new leader from the slow node, which probably explains the 119 ms.

Of six local processes at 600/s, one was stopped for 180 of every 200 ms. It was degraded after 5.2 s, and the p99 fell from 606 to
28 ms while the stalls went on.

## Busy is not slow

A busy node subtracts its own queue from its durations. The first version took the queue from the lateness of the tick. A leader
whose iterations took 259 ms had ticks that were 9 ms late, and blamed the network. A queue raises the sync time and the round trip
alike, so now the smaller of the two counts as well. A busy node whose ticks are over 25 ms late is not judged at all.

## Cut links

A follower that still hears a silent leader is a working path to it. With one link cut among 12 simulated nodes, the slowest
purchase took 0.84 s in the first version, and 10 ms once the detour was open. A node that needs three detours is degraded. That
replaced the sequencer's handover after two failed streams, which no longer changed the latencies of the two seeds that we compared.

`--peak 200 --fault partition-hot-leader --spread-seconds 4`, for 7 or 8 s. Other changes arrived between the rows.

| Version | Runs that collapsed | Slowest purchase of the others, s | Their failed purchases |
|---|---|---|---|
| No detours, and the earlier commit protocol | 0 of 4 | not printed | 19 to 361 |
| A detour opens after a timeout | 1 of 6 | 2.6 to 3.2 | 6 to 23 |
| It opens only if it has overtaken a direct probe | 2 of 6 | 2.7 to 5.1 | 14 to 210 |
| Also a stream's window is bounded from the start | 0 of 4 | 2.8 to 3.5 | 19 to 220 |
| The same, but cut links degrade no node | 0 of 4 | 3.1 to 4.3; one run ended with a purchase unanswered | 23 to 232 |

In a collapse, the hot timeline's next leader received 3,000 to 7,000 frames/s and never caught up. We blamed the checks of 200
needless detours. That guess was wrong: the collapses remained without them, and ended with the bounded window. The stricter rule
stays, because it sends less to a saturated node.

## Steal time

In the runs of [packets.md](packets.md), the one-timeline p99 varied from 14 to 82 ms. In the three worst, the busiest machine had
an ordinary packet rate, and its host withheld the core for 50 to 75% of the time. The detector degraded a node only once in those runs.
Stalls are sampled once per tick, and most are shorter than 25 ms.

Steal time falls when a node gives up its work, which would make it flap. So the measure is steal time divided by busy time. In four
runs the median machine had 3 or 4%, the second worst 28 to 36%, and the worst 54, 100, 205 and 250%. A node is degraded when work takes
1.6 times as long as at its median peer. **The rule has unit tests only; its gain on real machines is not measured.**

## Processor speed

The first version timed a task for 10 ms at the start, and stored the score in the cluster map. On 60 machines, the scores of two
starts had a correlation of 0.30 with each other, and 0.34 to 0.37 with the packets that a machine handled per busy second. A similar
task in Python, sampled 150 times over 8 s, reached 0.61. So a node now samples 0.2 ms each second, counts its steal time, and sends the
score in every message. A dominant timeline moves to a follower that is 1.3 times as fast, and relays and mirrors come from the faster half.
That gain is not measured either, and the move interrupts a hot timeline once.

## One detector

The router had its own sets of silent and degraded nodes, and the directory its own history of suspicions. Both are now in the
`FailureDetector` of replication. Silence and suspicion remain different states: one unanswered probe may redirect a request, and must not start
an election. The directory's leader still pings a reported node before it declares it dead.

## Clients

A client learned each new leader from the slow node, so it paid the delay once for each timeline. After one redirect, both clients now probe
8 other timelines of that node, and 8 more for each that has moved. A test of the Rust client counts the calls. The run with a delayed node was not repeated.

## Not done

- The limit of 3 s is missed on 200 nodes. Shortly before 87e7177, the slowest purchases of seeds 0 to 3 took 2.3 to 5.4 s. At an
  earlier commit, before the shared detector, three took 3.0 to 4.0 s and one run collapsed. We did not trace those purchases. A relay does not use detours, so a
  cut link between a relay and a root still costs a timeout.
- A hot timeline chooses only among its own replicas.
- Packet loss counts only once it raises most round trips.
