# Packets per transaction

## Problem

A packet costs a one-core machine more than the turn in it. The aim was half the packets of 0.1.0, counting acknowledgements and
clients. Earlier figures counted only frames between nodes.

Unless stated, a figure is from `bench furlong --scale 0.1 --rate 5000` for 10 s on 60 one-core machines, with 12 generator processes
on 4 machines. Packets are those that all machines sent, from `/proc/net/dev`. The network runs through tunnels that use the machines'
cores. All runs used the same machines, and none had a violation.

## What the frames are

We labelled each frame with the message that made it due. The 60 nodes shared an overloaded machine, which batches frames and
causes more hedges and probes than separate machines do.

| Cause | Frames per transaction |
|---|---|
| An awaited entry, and its acceptance | 2.18 |
| Votes to holders and to the executor | 0.41 |
| Fetches and their replies | 0.37 |
| Streams | 0.25 |
| Prepares and decisions | 0.24 |
| Heartbeats alone | 0.20 |
| Hedges and other immediate appends | 0.16 |
| Messages, fences, probes and gossip | 0.20 |

## Rounds

| Version | Packets | Frames | Servers busy | Purchase p99, ms | One-timeline p99, ms |
|---|---|---|---|---|---|
| 0.1.0 | 13.40 | 8.17 | 39% | 54 | 15 |
| f18b992: datagrams, holders, one follower first | 7.96, 8.09 | 4.86, 4.87 | 33% | 34, 47 | 14, 20 |
| Heartbeats wait for the next frame to an active peer | 7.59 | 4.56 | 33% | 132 | 82 |
| **Also an acknowledgement delay of 40 ms while nothing is lost** | **7.11, 7.14** | 4.62, 4.58 | 31% | 42, 82 | 20, 44 |
| The same without the client's pacing | 7.03 | 4.50 | 30% | 62 | 39 |
| A delay of 900 ms instead | 6.85 | 4.59 | 32% | 58 | 21 |

**That is 53% of 0.1.0, so the aim is missed, and the latencies show no gain.** In the runs with 62, 82 and 132 ms, one machine had 50 to 75%
steal time. It also had about 50% in those with 47 and 58 ms, so we cannot exclude a loss; see [degraded-nodes.md](degraded-nodes.md#steal-time).

Of the 7.1 packets, 2.0 are requests and responses, 4.6 are frames and 0.5 belong to the transport. Removing every
acknowledgement would just reach the aim. Further gains need fewer fetches and votes. The simulator, with the
options of [transport.md](transport.md#result), has 6.7 packets without loss and 7.4 at 1%, and a hot p99 of 45 and 53 ms.

- **Why not 900 ms.** The first loss on a clean network would outlast the timeouts of the transaction layer. With 40 ms it costs about
  45 ms instead of 15. It then shortens the delay to 6 ms on all links of both processes, until 20,000 packets have arrived without a loss.
- **A timeout is no evidence of a loss.** A saturated receiver causes timeouts, and the short delay would send it more probes. Only
  a repetition that brings new bytes counts.
- **Keepalives.** Datagrams leave every TCP connection idle. By calculation, its probes are 18,000 packets a second on 600 nodes, or
  0.36 per transaction. They are now 8 times rarer while datagrams arrive. 60 nodes are too few to measure that.

## A saturated node

The Rust client keeps its writes to a node three queueing delays apart, and at most 16 ms. The queueing delay is the link's round trip
less its minimum. Nagle's rule needs no measurement, but delays calls to an idle node too; it was not built.

| Load | Pacing | Busiest node's packets in, per second | One-timeline p99, ms | Purchase p99, ms |
|---|---|---|---|---|
| `--scale 0.0005 --peer-mix --hot-fraction 0 --rate 16000` | On | 3,260; 3,450 | 67; 77 | 167; 181 |
| | Off | 4,725; 4,731 | 107; 403 | 266; no answer in 2 s |
| The same with `--scale 0.002 --rate 10000` | On | 2,082; 1,943 | 37; 22 | 523; 114 |
| | Off | 1,903; 1,930 | 32; 26 | 247; 123 |
| The mix at 20,000/s | On | 2,715 | 45 | 127 |
| | Off | 2,850 | 45 | 123 |

It gains only once a machine is about 95% busy. At 20,000/s the medians were 7% higher with it, in one pair of runs.

## The TypeScript client

Node.js has no QUIC and cannot set TCP's timers. A copy of the call on a second connection would double the connections, and
a late copy must not meet a reused call number. But TCP repeats a packet as soon as a later one has arrived. So the client
pings a node that has not answered for 10 ms and two round trips, which reveals a loss in either direction. A slow call costs up to three pings more.

With 1% loss, 1,500 sequential calls to 3 local nodes had a p99 of 151, 163 and 183 ms without the ping, and 15, 14 and 14 ms with it, in
alternating runs. The medians were 0.6 to 0.9 ms for both.

## An MTU of 1,500

`scripts/measure-loss.sh` at 59b2fb5 had no violation. It counted 6.2 packets per transaction without loss, 7.0 at 0.1% and at 1%, and 9.4 with UDP
blocked. Other work overloaded the machine, so its latencies mean nothing. The runs with loss on 60 machines were not repeated.
