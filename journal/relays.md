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
