# A failure is detected once, not by every node

## Problem

When a failure domain went silent, the purchase p99 stayed at 320 to 520 ms on 600 nodes for the whole outage, against 70 ms before. The elections had long ended.

1. Heartbeats cover only a node's six to eight peers. It found any other failed node by the timeout of one of its own transactions, which takes about 225 ms. On 600 nodes
   that is 80,000 timeouts.
2. A client dials a silent node again after 4 s. Each timeline's search then waited 100 ms for that handshake before it asked the other replicas.

## Options

| Option | Result |
|---|---|
| A versioned set outside the log, with its own tree and gossip | Not built. The cluster map already lists the unreachable nodes, and already has both |
| Each leader report carries its sender's suspects | Not built. It works without the directory, but spreads the opinion of one node, whose own link may be cut |
| The failure detector takes the map's list as evidence | Chosen. It needs no new message or stored format |

## Design

- A node is listed only if a peer reports it **and** it leaves a ping of the directory's leader unanswered. Later pings take a detour, so a listing that two cut links caused ends.
- A node that enters the list becomes silent in each `FailureDetector`. That affects routing, relays and mirrors, and never an election.
- Only a change of the list is evidence. Any message from the node ends its silence, and so does its removal from the list. A request for a leader that is listed wrongly goes
  to a follower, which forwards it.
- A node applies an update of the map before it forwards it, so the tree avoids the nodes that this update lists.
- A further suspect is reported at once. It could wait for the report interval of 2 s.
- The Rust client, which the HTTP gateway uses, and the Node.js client probe a leader that has failed together with the other replicas.

A node still marks a node as silent after its own probe. That is the only evidence until the list arrives, without a directory, and for its own cut links.

## Measurements

In simulated time, on seeds 1 to 4: `vatline-simulator --peak 90 --hot-rate 150 --cold-rate 350 --extra-rate 60 --single-rate 1000 --seconds 7 --real-client-timeouts --fault pause-hot-zone`.
Each p99 is that of the median 250 ms interval. The simulated client does not have cause 2, so this is the gain of the nodes' change alone.

| | Hot purchases, p99 | Other purchases, p99 | Slowest purchase of the run |
|---|---|---|---|
| Before the fault | 28 to 53 ms | 34 to 43 ms | |
| From 3 s after it, without the change | 245 to 255 ms | 246 to 252 ms | 1.23 to 1.38 s |
| From 3 s after it, with the change | 37 to 46 ms | 43 to 48 ms | 1.23 to 1.39 s |

On 90 real processes, a prototype that read the list from a file took the p99 from 344 to 113 ms, and the client's change took it on to 17 ms.

The final code ran once per commit on 45 real processes that shared 3 cores, at a load average of about 130 on 32 cores. One of three domains was paused under `bench furlong --scale 0.2 --rate 1000`.
It has not run on 90 processes.

| Purchase p99 | Before the fault | Its worst second | From 3 s after it |
|---|---|---|---|
| d97d768, without the change | 18 ms | Not recorded | 256 ms |
| 47dcc6f5 | 37 ms | 1.32 s | 45 ms |
| 3d1454cd, with [pings](leader-pings.md) | 22 ms | 1.13 s | 24 ms |

## Still open

- The failover itself is no shorter. [leader-pings.md](leader-pings.md) shortens it.
- A client that has never connected to a silent node still waits 100 ms per timeline, until its first handshake times out after 5 s.
- `known_issue_failed_relay_is_replaced_for_a_client_that_avoids_no_silent_node` still fails.
