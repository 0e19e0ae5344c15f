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

Both Furlong runs verified without a violation. 117 s leaves no slack, so the default delay is now 45 s.

The guess that more concurrent moves would help was not confirmed. Alternating drains of about 4,000 replicas of idle
Furlong data, at load averages of 71 to 108, took 36, 23 and 31 s with 64 moves per leader, and 21, 29 and 50 s with 256.
The default stays at 64.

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

The last three do not differ by more than one run can show, and none reached the 45 that was hoped for; the test allows
90. The slowest was kept. Its effect on Furlong's throughput has not been measured.

Loading a data set makes the root vat dominant, and its node then gave up 1,478 leaderships. So a node takes those back
when the timeline has cooled.
