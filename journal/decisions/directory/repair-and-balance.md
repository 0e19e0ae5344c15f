# Repair and balance

## Problem

A dead node's replicas must be rebuilt within 2 minutes, a partition or a mass restart must not start a storm, and a move
must survive a crash of anybody at any step. The directory receives no heartbeats.

## Decisions

- **The map states goals, and leaders pursue them.** A change of the members and all moves that follow from it are one log
  entry, so the directory has no plan in progress to recover. A directory that drives each step would need that state, and
  a connection to every leader. It was not built.
- **The timeline stores the generation of its goal.** Caches are stale, so a newly elected leader could otherwise move a
  timeline back to nodes that the map has already told to delete it.
- **Peers report, and the directory pings.** A report carries the duration of the suspicion, so that a failover of the
  directory does not restart the delay. One answered ping overrules all reports, so a partial partition kills nobody.
- **Repair does not balance.** After one of 9 nodes died, the others had 4,153 to 6,103 replicas. Levelling them would
  copy more data just when some timelines have only two copies.

Seven rules were removed in turn to see whether a test fails: the mass-failure rule, abandoned spares, recorded members,
the generation of a finished move, the reported duration, the deploy's precondition, and the comparison of maps at
startup. The last was not caught, and has a test now. The test of random moves under faults passed 600 seeds.

## Time to repair

Real processes on one 32-core machine that other work overloaded; single runs, with `repair_delay` at 60 s.

| Data | Load average | Step | Time |
|---|---|---|---|
| 13,174 nearly empty timelines, 9 nodes | about 30 | Kill until fully replicated | 65 s |
| same | same | `node add`; `node drain` | 2.2 s; 1.1 s |
| Furlong at 2,000/s, 10 nodes | 124 | Kill until fully replicated | 117 s |
| Furlong at 3,000/s, 9 nodes | 70 | Five moves of the hot timeline | 0.5 to 1.1 s each |
| same, partly after the load had ended | 70 | `node add`; `node drain` | 42 s; 64 s |

Both Furlong runs verified without a violation. 117 s leaves no slack, so the default delay is now 45 s. With it, Furlong's
full data was repaired after 75 s on 6 cores at 10,000/s, and after 91 s on 3 cores at 2,000/s.

The guess that more concurrent moves would help was not confirmed. Alternating drains of about 4,000 replicas of idle
Furlong data, at load averages of 71 to 108, took 36, 23 and 31 s with 64 moves per leader, and 21, 29 and 50 s with 256.
The default stays at 64.

## Moving a large timeline

Every earlier move had at most a few megabytes. One of 2 GiB ran at 2 MB/s, and could not finish under 4 MB/s of writes,
because the leader keeps only 384 MiB of entries for it. The throttle was not the limit: the recipient wrote each chunk of
512 KiB as a checkpoint. Each checkpoint also writes the log's start, the lowest key, so it overlaps the whole first level,
and every sixth one rewrote up to 256 MiB.

| Option | Result |
|---|---|
| Leave the log's start out of such checkpoints | Not built. The library would then move the tables without merging them, and its work per ingestion is quadratic in their number. |
| Larger chunks | Not built. The sender reads a chunk on its protocol thread. |
| The recipient acknowledges chunks from a buffer of 32 MiB | Chosen. 22 MiB/s under 1 MB/s of writes. A crash loses the buffer together with the session. |

Under 3 to 4 MB/s of writes on two overloaded cores it reached about 12 MB/s, and we stopped that run at 350 MiB of kept
entries, with 1.7 of 2 GiB copied. `snapshots.md` has the change that removed this limit.

## Leaders by load

The first version compared 2 s windows and shed after three. Under Furlong at 60,000/s on an overloaded machine, each node
made about 1,000 transfers in 40 s. `bursts_of_load_move_few_leaders` reproduces that with 180 vats and 112 s of load that
changes every 7 s:

| Averaging | Windows in a row | Pause after shedding | Transfers |
|---|---|---|---|
| none | 3 | none | 193 |
| 8 s | 3 | 60 s | 47 |
| 8 s | 5 | 60 s | 57 |
| 20 s | 5 | 60 s | 51 |

The last three do not differ by more than one run can show. The bound of the test was then loosened from a guessed 45
to 90.

**That test was wrong, and so was the conclusion.** It assumed 20 vats per node. A pool offers spares in the order in
which their hosts confirm them, so the first 180 vats had their leaders as 36, 36, 36 and six times 12. Many of the 51
transfers corrected a real imbalance. The test now loads exactly 20 vats per node, and asserts what the design implies:

- An imbalance must last 10 s **with the same peer**, in the latest second as well as in the average. Before, any peer
  counted, and an average stays imbalanced long after a burst. So bursts of 7 s must move no leader at all, and do not.
- Under random weights, only a pair of peers with the same imbalance in two consecutive periods may transfer, one
  timeline at a time, and at most twice in 112 s. For the test's seed that allows 41 transfers. There are 9.

## Isolating a hot leader

On 600 one-core machines the hot leader's machine was saturated. It passed on its other leaderships only 10 to 14 s after
the load began, and then all at once, and its follower replicas still cost it 330 of 2,150 frames a second. Bulk loads
also moved leaders: the root vat's node once gave up 1,478.

| Decision | Reason | Rejected |
|---|---|---|
| Dominance is judged on the latest second | The average of 20 s was the delay. Peers report their latest second too, or every node would look dominant when a load begins. | A shorter average for everything, which gave the 193 transfers above |
| A tenth of the leaderships per second, each at its own time within it | A transfer empties a row cache and redirects clients. A false start now costs a tenth. | Pacing only the transfers: the map would name the wrong leader for 10 s |
| A rate counts only up to 8 times the previous second's, and nothing counts while the number of timelines grows | A bulk load is one large turn per vat, after a phase in which the root really is dominant. | Waiting longer, which is the opposite of starting early |
| A dedicated node leaves the copysets, like a draining one | Repair, balancing and new vats then avoid it with no further rule. It copies exactly that node's replicas. | Moving them one by one as pinned timelines, which balancing would never take back |
| The dedication is a record of the map | A restart of the node or a repair elsewhere must not undo it. Maps without one keep their bytes. | A new member state, which every reader of states would have to learn |
| Undo at 0.5 times a peer's load against 1.3, after 30 s and after 10 minutes | Pauses of 20 s now change nothing. With 6 s, each pause moved every leadership twice. | A fraction of the initial load, which a restart forgets |

The rejected options were not built. On 40 processes with 320 hot purchases a second, the hot leader had 30 leaderships
and 95 replicas. It began to shed 3 s after the load, led one timeline after 11 s, was dedicated after 18 s and had one
replica after 24 s. No leader moved while the data loaded. The leader of the most popular right was just below the first
threshold for dominance, and the rule for imbalances then took 24 of its 31 leaderships in one step. So that threshold is
now half of `min_shedding_load`. These processes shared three cores, so their latency says nothing about one-core machines.
