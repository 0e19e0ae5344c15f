# Backlogs that sustained themselves

## Problem

On 600 machines, a partition of 10 nodes that included the hot leader left hot purchases slow for 35 s, and 5,918
requests without an answer. The hot timeline had a new leader after a few seconds. The cut had taken 8 s to reach all
machines, so links failed one by one, and the simulator had only partitions that start at once.

We added `--fault partition-hot-leader --spread-seconds 4` to the [peak scenario](../performance/large-cluster.md#a-simulator-that-can-collapse).
Two of four seeds never recovered. To see why, a temporary patch counted the messages at each node by kind, every 250 ms.
That was more useful than any trace: a collapse is a change in the mix of messages.

## What the counts showed

A leader that has lost some links keeps its followers, so it stays leader and commits little. Its successor starts with
2,000 members, and then:

1. Members older than 1 s were refused, and at 1.35 s their roots gave up. Each then cost a recovery at three acceptors, a
   decision to the hot leader and a new try, which is more than its commit. The new tries aged in the same backlog.
2. The recovery of the last batch started a new ballot every 200 to 600 ms. The overloaded leader needed longer than that
   for two round trips, so the hot row stayed locked.
3. Each iteration of the loop executed 64 turns, however long its inputs had taken. Turns then waited over 150 ms and were
   refused, and a refusal costs that machine as much as a turn.
4. Nodes that had missed announcements probed the leader. Its answer made them drop their aggregators.

We had suspected retried members, which were not linked. They appeared, but caused none of the collapses.

## Changes

Hot purchases of the whole run, with 600 simulated nodes and a partition of 6 s that spreads over 4 s. Each row includes
those above it. The changes within a row were measured only together.

| Change | Seeds that never recovered | p99 of the others, s |
|---|---|---|
| None | 2 of 4 | 1.6, 1.9 |
| The leader announces how far its queue has come, and a member waits until the queue has passed it. Replies return through aggregators. A probe is answered with the announcement. Ejected members are linked again. Amendments are patches | 1 of 8 | 1.2 to 4.7 |
| A slow recovery repeats its ballot. Execution gets more time when inputs have taken long | 0 of 10 | 1.3 to 4.8 |
| A leader that loses two aggregators within 2 s hands over. Roots hold their members back while a batch is recovered | 0 of 10 | 0.3 to 2.8 |

The first two rows ran for 14 s and the others for 10 s. Without a fault, the second row lowered the hot median from 47
to 41 ms. A paused hot leader's p99 went from 2.1 to 4.0 s (four seeds of 5 s) to 1.4 s (one of 10 s).

The handover's first version had a livelock, which seed 5063 found: with a round trip longer than the checks, every leader
lost its aggregators, and the replicas passed the timeline on without end. Now 1.5 s without a failure must come first.

We considered a frontier in the announcement, which would admit waiting transactions in order of age at a limited rate.
It was not needed. After 1.6 s a transaction fails with `timeline_unavailable`, which already bounds the backlog.

## A burst without any fault

The first link acceptor got 3,300 `Finished` messages in 250 ms, instead of 200. Those wait up to 3 s for another frame,
and all 600 nodes had begun to wait at the start of the load. Each node now has its own limit, between 1.5 and 3 s.

## The same pattern without a partition

The independent fault check has an application in which every account is contended. With 800 operations a second beside
the hot object, it collapsed on 30 local nodes and not on 23, which pointed to aggregators. They were the smallest of four causes.

| Cause | Found by | Fix | Gain by itself |
|---|---|---|---|
| A release overtook its fetch, which had gone through a relay. The reservation then blocked its rows for 500 ms, and with them every queue | Intervals of 250 ms without any commit, in the simulator with 32 objects in each timeline. A log of waits showed the release 0 ms before the fetch | A timeline orders the requests of a reservation by their round | 23 simulated nodes, 1,600/s: p50 / p99 from 241 / 850 to 34 / 170 ms. 4,800/s takes 18 / 35 ms |
| A queue kept attracting a hot row after its own row had cooled, so nothing was linked again | The fault check's metrics: linking never returned after its first fault | Only users of the queue's row renew the attraction | In a scripted test, from 0 to over 450 linked members of 500 |
| Aggregators held each request for 10 ms, on a network with round trips of 0.2 ms | Reasoning | The interval is three times the leader's commit time, up to 10 ms | 30 local nodes, 900/s: p50 / p99 from 17 / 64 to 8 / 30 ms |
| Every timeline had aggregators, when a few timelines shared a high load | The same metrics | One timeline in 24 nodes gets them | Aggregated requests fell from 11,000 to 5,000 a second. It did not end the collapse |

The first had been there since relays existed. Hashing a reservation to one aggregator had closed it for one route only.
**An ordering that the transport usually gives should be enforced by the receiver.**

## What still thrashes

That application degrades at 2,000 operations a second on 768 accounts, on a machine with twice as much work as cores.
It commits 50 to 75% of them, refuses the rest, and has a p50 of 0.4 s. Half of all batches abort on a stale copy.
Two things were tried, one run each, and neither is in the code:

| Option | Result |
|---|---|
| The queue reserves and fetches every row of its members, instead of each member its own | Stable for 4 s instead of none, and then the same state |
| Refuse waiting calls after 200 ms instead of 750 ms | More refusals, and no more commits |

A hot object that appends to its own map is also linked only rarely, because the row of its next key becomes hot too. Its
median was 20 to 47 ms on 30 local nodes, against 10 ms on 23.
