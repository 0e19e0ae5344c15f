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

## Not done

- The limit of 3 s is missed by up to 0.5 s on 200 nodes. We did not trace those purchases. A relay does not use detours, so a
  cut link between a relay and a root still costs a timeout.
- Hot leaders are not placed by processor speed. The core reads no clock within an iteration, so the server would have to measure it.
- Packet loss counts only once it raises most round trips.
