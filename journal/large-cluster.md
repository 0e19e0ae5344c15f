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
| The same, in the 19 s before any fault of a fault run | 600 | 50,000/s | most hot purchases | none |
| Aggregators at 12 ms, and a build with link-time optimization | 599 | 50,000/s, 40 s | 0 | 134 / 591 |
| Votes gathered in groups | 599 | 50,000/s, 60 s | 0 | 113 / 270 |

The three changes of the fourth row were measured only together, as were those of the sixth. The sixth and the last
also include changes from [group-commit.md](group-commit.md). A run needed a restart of 600 machines, so there was no
further ablation.

## What we got wrong

- **Failure detection was the load.** Every timeout had been chosen for one waiting node. A root that waited 100 ms for
  the hot timeline probed three replicas 30 times a second. With 600 roots, a slow leader became an unavailable one, and
  stayed so. Any repetition that all nodes can aim at one node must be budgeted for the cluster, not for the sender. The
  simulator did not show this, because its nodes receive any number of frames for free.
- **Aggregation alone changed nothing.** It cut the steady load, but the first second of a run starts without hints, and
  the overload that followed sustained itself: the hot leader received 5,000 segments a second from nodes that were not
  aggregators, about 9 from each. Counting segments per connection showed that, where the profile showed only the tunnel.
- **The hot leader was not the only funnel.** After one good run, the next collapsed with batches of 370 members. Each
  acceptor received a vote from each of 2.5 participants per member, about 3,000 frames a second. A longer batch had more
  members and took longer still, until it passed its timeout. We inferred this from the counts and did not profile an
  acceptor, but gathering the votes halved the p99.
- **30 machines cannot stand in for 600.** To get 1,200 hot purchases a second there, every machine ran at six times its
  share and was saturated itself. That run was a good stress test and a useless model.

## What sets the limit

In the sixth run, the hot leader's machine was 0 to 13% idle. It received about 2,150 segments a second: 750 from its
two followers and three aggregators, 330 from the other nodes of its copysets, 480 from all remaining nodes (mostly
queries), and an estimated 580 from clients, which is the workload's turns in the hot timeline. It wrote 1.9 frames per hot purchase.

A purchase takes 11 one-way trips and two syncs in sequence, and a turn in one timeline takes 4 and one. With this
network's median trip of about 1 ms, the medians of 14 ms and 4.5 ms on 30 machines are within a third of that bound.

## The collapse that remains

With the last step, a power loss of one ordinary node collapsed the hot object for the remaining 110 s of a run
([performance.md](../docs/performance.md#under-faults)). The counts were 213 members per batch, 2.0 executions per
transaction and 26 frames per hot commit at the leader. From the code, not from a trace: a batch with the failed node ends
without a verdict, a backlog forms, and members older than 600 ms are ejected. An ejected member reserves every timeline
that it used, and later releases them, so it sends the hot leader frames directly and not through an aggregator. Members
in doubt are also exempt from the root's window. The leader's machine has no spare capacity for either.

## What to try next

1. Let no retry of a member reach the hot leader directly: leave the hot timeline out of its reservation, and have an
   expired member wait at its root instead of joining again at once.
2. Move the hot leader's other replicas away, not only its leaderships, and send queries through the aggregators.
3. Prepare the next batch's participants before the last batch is decided, and let the hot timeline hold back only its
   vote. The serial part of a batch falls from 8 trips with the slowest of 25 nodes to 4 with fixed ones.
4. Give the simulator a cost per frame, so that this kind of collapse can be found from a seed.
