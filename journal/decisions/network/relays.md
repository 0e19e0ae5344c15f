# Relays: one way to spare a busy node its packets

## Problem

Release 0.1.0 had three mechanisms for the packets of a hot leader: aggregators for its requests, relays for its fan-out, and
gatherers for votes. They began at 24 and 48 nodes, served one timeline in 24 nodes, and needed an announcement to every node
three times a second. That announcement had also become a failure detector, a progress report and the source of the acceptors.
A popular query could take the aggregators from a hot list, and a hot object that was the target of its calls got nothing.

## Design

The scarce thing is a node's packets, so the mechanism belongs to nodes and knows nothing of timelines. Two conditions replace
the node counts: a hub exchanges messages with at least 9 peers in every 10 ms, and a relay accepts only a hub with twice its own
traffic. The first can never hold on 9 nodes. The second keeps an evenly loaded cluster from relaying everything.

## What went wrong

All figures are from the simulator with 240 µs for each frame.

| First version | Symptom | Now |
|---|---|---|
| A node became a hub after three busy periods of 40 ms, so that one wide call would not count | The plain shape had a p99 of 336 ms, all from its first 200 ms | One period of 20 ms and as much of the next. A wide call loses little by relays, so the caution bought nothing |
| A relay was dropped if it did not answer within 100 ms | By reasoning: a saturated hub reads the answers late, and drops all relays when it needs them most | A relay has failed if another has answered two renewals more |
| Peers learned the path only from replies | On 200 nodes, a new leader got 3,165 direct packets in a second, and the answers to its leases waited behind them | A hub that is busy with requests has its relays tell all peers, once |
| One relay for 500 messages a second, never released, and intervals from the mean round trip | 14 to 22 relays, and so intervals of about 50 ms | One for 1,000, released again, and only the first answer to a renewal is measured |
| The handover of a leader that loses its links went with the aggregators | After a partition that spread for 4 s, the median was still 75 ms instead of 39 | A sequencer hands over when a stable stream and its replacement both fail |

The last three rows were measured together, by that partition test.

## A saturated node could not become a hub

The [collapse on 570 machines](../performance/large-cluster.md#a-saturated-successor) had no simulated counterpart until we ran `--peak 600` with
the packet model. It then collapsed from a cold start, without any fault. Each direct sender costs a node that is behind several
packets, because its link repeats what is not acknowledged. And every step towards relays needed a node that was not behind.

| Step | Why saturation defeated it | Now |
|---|---|---|
| Two consecutive busy periods of 20 ms | One iteration took longer than that, so no two were consecutive | Four periods' worth at once is enough, and a period without a run is not quiet |
| A relay is used after its answer | The answer waited behind the packets that it was to merge | The first relays are nodes that were just heard, and are used at once |
| A lease lasted 500 ms | It expired within one iteration, and all peers went direct again | 3 s, and a hub releases it |
| A message was routed when it was sent | A new leader told 550 nodes directly, and so invited 1,300 direct requests | Messages are routed at the end of the run, after they have been counted |

| 600 simulated nodes, 1,200 hot purchases/s, leader paused at 2 s | Hot p50 at 1 s | Slowest purchase |
|---|---|---|
| Before | 6,429 ms | Never answered |
| The first three rows, and receipts that skip relays | 38 ms | Never answered |
| All | 38 ms | 2.1 s |

A mirror sends a receipt for every commit, which had made it a hub too. That cost each hot purchase a trip, and saved no packet.

## The intervals

One run on 150 machines with 1,200 hot purchases/s cycled through fixed intervals, 3 s each. Cells are medians of 8 one-second samples.

| Packet interval, entry interval in ms | From the round trip | 1, 4 | 2, 8 | 2, none | 3, 12 | 4, 6 |
|---|---|---|---|---|---|---|
| Hot purchase p50 / p99 | 28 / 62 | 25 / 78 | 28 / 60 | 27 / 75 | 32 / 78 | 32 / 70 |
| Other turns of the hot timeline | 12 / 32 | 11 / 48 | 13 / 28 | 11 / 35 | 15 / 29 | 13 / 33 |

We had expected 10 ms from shorter waits. What a wait loses, the hub's queue returns, so the rule stayed. The hub's process had 36% of
its core, the network's tunnel most of the rest, and 22% was idle. Its profile was flat: no function of ours had over 2.5%. Of 14 slow or
sampled intervals, the worst coincided with the heap's one move to huge pages, and the others with checkpoints or with time that the host took.
