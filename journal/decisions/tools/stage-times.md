# The time in each queue and thread

## Problem

On 12 machines at 200,000 transactions/s, a replication took 9 ms, of which the network and the disk explained 3.2. So each hop lost about 3 ms inside the
processes, and a purchase has 12 to 20 hops. The [phase times](phase-times.md) end at the sans-IO node, and no single switch of pacing or transport removed the wait.

## Options

| Option | Assessment (reasoning) |
|---|---|
| A trace id in sampled messages | It gives single requests, but every message and log record would carry it through all layers, and a collector would have to join the machines' clocks |
| Probe messages through the same queues | They arrive at random times, and real messages arrive in bursts, so they would miss the waits that a burst causes itself |
| **Timestamps on the batches that cross each boundary** | Chosen. It reads the clock about ten times per iteration and never per item, so all items can count. Consecutive stages share one reading, so means add up |

Only the client queues single requests, so it times every 16th.

In a profile of one node with 3 shards at 40,000 transactions/s, the stages and all readings of the clock, including the earlier ones, took 0.75% of the samples.
[queues-per-hop.md](../performance/queues-per-hop.md) has the stages on 12 machines, where they explain 90% of the clients' mean round trip.

## Limits

- Means add up and quantiles do not, so the stages explain the mean latency. The phase times have the tail.
- The transport does not see messages, so frames count by their bytes. A snapshot's transfer then dominates the stages of a hop.
- A one-way time needs the offset between two clocks. Each link already echoed timestamps, and takes the offset from its shortest recent round trip.
  The wait in the receiver's socket is part of the transit; separating it would need the kernel's receive timestamps.
- A call that waits behind a backlog of turns is in the phase `queue`, and in no stage after its first flush.
