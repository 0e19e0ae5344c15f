# The hot leader on 600 small machines

## Problem

On 600 machines a node sees 83 transactions a second, so nothing batches by itself, and the hot leader hears from all of
them. The machines had one virtual core, and their network ran through tunnels that used that core. A probe between six
pairs gave round trips of 1.3 to 4.4 ms at p50 and 2.7 to 7.8 ms at p99, and syncs of 0.4 to 1.0 ms. At 500 transactions
a second per node, the node's process took 19 to 26% of the core, and the machine was 65 to 85% busy. One machine
saturates at about 2,000 frames a second in each direction. The hot leader's own process then had a quarter of the core.

Each row is one run of the full Furlong mix. None had a violation.

| Step | Machines | Rate | Without a final answer | Hot purchase p50 / p99 ms |
|---|---|---|---|---|
| Group commit with relays for its fan-out | 150, 4 nodes each | 10,000/s, 20 s | 1,557, and 2,239 `timeline_unavailable` | 257 / none |
| Fewer probes: none for a large batch, later ones for members, a new leader announces itself | 150, 4 nodes each | 10,000/s, 25 s | 0 | 64 / 281 |
| The same | 600 | 50,000/s, 30 s | 35,218, and 12,197 `timeline_unavailable` | none |
| Announcing hot rows, three aggregators at 5 ms, one entry in flight on a busy timeline | 600 | 50,000/s, 30 s | 33,635, and 5,434 `timeline_unavailable` | none |
| The same | 600 | 25,000/s, 25 s | 0 | 54 / 106 |
| Probes and repeated fetches scaled by the node count, no new fetch to a suspected leader, hints kept for 60 s | 600 | 50,000/s, 25 s | 0 | 194 / 668 |

The three changes of the fourth row were measured only together, as were those of the last, which also includes the
changes of [group-commit.md](group-commit.md). A run needed a restart of 600 machines, so there was no ablation.

## What we got wrong

- **Failure detection was the load.** Every timeout had been chosen for one waiting node. A root that waited 100 ms for
  the hot timeline probed three replicas 30 times a second. With 600 roots, a slow leader became an unavailable one, and
  stayed so. Any repetition that all nodes can aim at one node must be budgeted for the cluster, not for the sender. The
  simulator did not show this, because its nodes receive any number of frames for free.
- **Aggregation alone changed nothing.** It cut the steady load, but the first second of a run starts without hints, and
  the overload that followed sustained itself: the hot leader received 5,000 segments a second from nodes that were not
  aggregators, about 9 from each. Counting segments per connection showed that, where the profile showed only the tunnel.
- **30 machines cannot stand in for 600.** To get 1,200 hot purchases a second there, every machine ran at six times its
  share and was saturated itself. That run was a good stress test and a useless model.

## What sets the limit

With the last step, the hot leader's machine was 0 to 13% idle. It received about 2,150 segments a second: 750 from its
two followers and three aggregators, 330 from the other nodes of its copysets, 480 from all remaining nodes (mostly
queries), and an estimated 580 from clients, which is the workload's turns in the hot timeline. It wrote 1.9 frames per hot purchase.

A purchase takes 11 one-way trips and two syncs in sequence, and a turn in one timeline takes 4 and one. With this
network's median trip of about 1 ms, the medians of 14 ms and 4.5 ms on 30 machines are within a third of that bound.

## What to try next

1. Move the hot leader's other replicas away, not only its leaderships, and send queries through the aggregators.
2. Prepare the next batch's participants before the last batch is decided, and let the hot timeline hold back only its
   vote. The serial part of a batch falls from 8 trips with the slowest of 25 nodes to 4 with fixed ones.
3. Give the simulator a cost per frame, so that this kind of collapse can be found from a seed.
