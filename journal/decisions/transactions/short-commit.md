# A commit with one round of replication

This is the protocol of 0.2.0. It was [replaced](../../bugs/transactions/locks-after-lost-timeline.md), because it left locks in healthy timelines.

## Problem

A purchase took 11 trips and two sequential syncs: each participant replicated its vote, and then two acceptor timelines
replicated the votes. On small machines a packet costs more than its content, and that second round and its cleanup were
a sixth of a purchase's frames. Commit c236555 is the last with that protocol that was measured.

The second round exists only so that the others can decide when one participant is lost. Copies of the votes in the memory
of other nodes do that too, if losing them can delay a decision and never change one.

## Options

Packets are those between the votes and the answer, for n participants on different nodes. They are counted, not measured.

| Design | Trips | Packets | Survives | Verdict |
|---|---|---|---|---|
| Two acceptor timelines log the votes | 11 | 2n + 7 | One timeline, and any restarts | The old protocol |
| The root and one other leader keep votes in memory | 8 | n | One timeline, but not with a leader crash | One partition can cause both |
| The same, and a proxy with every vote. Tallies are logged where these cannot be placed | 9, or 10 | 2n + 1 | One timeline and one process | The plan |
| Two holders get every vote, and vote to the executor | 9 | 2n, or 5 for n = 2 | One timeline and one process | Built |

The plan had three kinds of holder, a logged mode for half the attempts on 9 nodes, commit records at every participant,
and quorums of its own. Three observations removed those:

- The executor needs no participant's vote, because a holder's implies them all. That pays for a second holder with every
  vote, so any one surviving holder is enough evidence, and only the root has to remember a commit.
- Holders are processes and not leaders, so a vote needs no route, and a leadership transfer loses nothing. The price is
  4 bytes in each message, from which nodes learn each other's incarnations.
- Where two holders cannot be placed, a third or fourth can. That costs messages, which share frames on a small cluster,
  and no log entry.

Recovery keeps the old majority of three acceptors. It is blocked by 3 pairs of lost timelines, where the plan's quorums
are blocked by n pairs. The pairs differ: two lost participants can block here, and a witness is used only if needed.

## Measurements

Both sides are built on c236555.

| | Logged votes | Holders |
|---|---|---|
| One purchase of 4 timelines in `costs.rs`: trips, frames, entries | 11, at most 66, at most 11 | 9, 55.4, 8.3 |
| `--peak 150 --hot-rate 300 --cold-rate 3700 --seconds 3`, seeds 1 to 3: p50 of ordinary purchases, ms | 29, 28, 28 | 23, 23, 24 |
| The same: their p99 | 82, 72, 84 | 71, 65, 86 |
| The same: p99 of hot purchases | 95, 80, 94 | 88, 76, 109 |
| `bench furlong --peer-mix --scale 0.1 --rate 6000` on 9 nodes, alternating: entries per transaction | 1.38, 1.41, 1.45 | 1.32, 1.30, 1.40 |
| The same: µs of CPU per transaction | 415, 386, 528 | 419, 414, 633 |
| The same at `--rate 15000`, where a third pair failed on a full disk | 360, 248 | 312, 202 |

The machine had two or three runnable threads per core. CPU time followed the frames per transaction, which followed that
load, so these runs show neither a gain nor a loss of CPU. Holders were kept for their trips, sync and entries.

## What it costs

- If every holder loses its memory while a participant is lost, the attempt stays locked until that participant returns.
  A power loss of all nodes after which one timeline stays down does that. The old protocol decided.
- Locks outside the root are held as long as before, because the root logs the commit first. Without that, a participant
  that has committed and forgotten looks like one that never prepared.
- A refusal is final only once it is logged, 4 trips after the prepare. A duplicate of the prepare could otherwise succeed
  at the next leader. Naming the leader's epoch in the prepare would allow 2 trips; that is not built.

## Holders that wait for nothing

A scenario on a large cluster took 1.6 s for a call, 2 s after two nodes had failed. Its root had become a hub, and holders sent
their votes to it through a failed relay. Only a node that waits for an answer checks its relay, so every vote for a hub now
goes directly. In the same run, 11 attempts had chosen a failed node as a holder, so nodes that were heard recently come first.

## Backups: a wrong guess

A restore commits an attempt whose votes are all in the cut. The live cluster can abort the same attempt later, if a
holder is fenced. That looked harmless, because the restored state is consistent. But the first run of the process fault
tests, with a backup during overlapping faults, restored two accounts whose calls were no prefix of the live ones.

| Fix | Why not |
|---|---|
| Abort only when a participant has long been unavailable | Every leader failure would hold locks through its election, and the case remains |
| A restore aborts what started after the backup began | It needs that time in every restored timeline, and misses the discarded batches of streams |

Instead, nodes remember their recent aborts by recovery, and the backup replaces a cut that one of them spans.

## Attempts of 0.1.0

Translating its records was considered. An independent attempt translates, but a batch and its members are one Paxos
instance with several names, so `legacy.rs` keeps that half of the old protocol on the shared `paxos.rs`. The fixture
comes from the released binary on 24 nodes. Its data directories have 105 undecided votes and its backup 118, of which
36 and 71 commit with an amendment.

## The model

It uses the reductions of [the earlier model](commit-model.md), and sends every request from the start.

| Participants | Holders besides the executor | Ballots | Leader changes | States | In CI |
|---|---|---|---|---|---|
| 2 | 2 | 0 | 2 | 12,985 | yes |
| 3 | 2 | 0 | 1 | 25,125 | yes |
| 2 | 2 | 1 | 0 | 43,713 | yes |
| 2 | 0 | 1 | 1 | 225,832 | no |
| 3 | 2 | 1 | 0 | 385,080 | no |
| 2 | 1 | 2 | 0 | 3,587,410 | no |

None has a violation. Three participants with a ballot and a leader change did not finish in 20 minutes, and are left to
the walks. Those find each of 17 injected bugs, the rarest after 175,766 seeds: an acceptor's answer that leaves before
its entry commits.
