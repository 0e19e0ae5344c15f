# Empty disks, old disks and snapshots

A node that has lost state must never vote or acknowledge under its old replica id. It keeps its node id and its
configuration, so nothing local tells a replaced disk from a first start.

## Creating a timeline

| Option | Why not |
|---|---|
| A marker file outside the data directory | It is lost or copied together with the configuration when a machine is replaced |
| Peers remember each node's first disk | A peer that never met the old disk accepts the new one, and the two form a majority |
| The directory records disk ids | It does not cover the directory's own timeline, which needs the next option anyway |
| **Every initial node confirms that it has no replica** | Chosen. All of them must be up once |

The confirmations must be requested *after* the disks' incarnations were fixed. Otherwise a stale "I have none" from one
node combines with a fresh one from another's new disk. Creating 12,000 timelines on 3 replicators and electing their
leaders took 0.3 to 0.8 s on one thread.

## Old disks

Comparing a log sequence fails against a node that restarts in isolation until its sequence has grown. So a node keeps
the history of its boots, and judges for itself whether a peer's witness fits into it. Witness records are not counted,
or idle nodes would record each other's counts forever.

## Snapshots

Staging the rows under a second key prefix would keep the old state until the switch, at the cost of an indirection in
every key. Overwriting ranges in place without a view of the sender's store is also correct, since entries are blind
writes, but it breaks the elision of rows that are inserted and deleted between checkpoints. The chosen form is simpler:
a replica that needs a snapshot lacks a committed entry and cannot be elected, so its rows are worthless and are wiped.

On 9 idle processes, a node that restarted with an empty disk had all of its 2,390 replicas back as voters within 3 s
(one run; 1 million rights in 7,200 timelines).

## What the first version got wrong

| Found by | Bug | Fix |
|---|---|---|
| Simulator | A leader counts its own sync before any peer has witnessed it. Back on a disk without that write, it elected a shorter log, and an acknowledged commit was lost. This gap was noticed during design and wrongly judged too narrow | After a restart, a replica asks the other voters where their logs end |
| The test of that fix | The survey ignored a voter that was running and not yet ready | Heartbeats say that a node is starting |
| Simulator, 2 of 12,000 seeds | A rejection at the matched index counted as proof of loss. It can be reordered, and a healthy voter was removed | The follower checks the claim |
| Seeded faults, 1 of 1,800 | A follower in the middle of a snapshot knew a later commit than the new leader, and refused its older snapshot. The leader needed that follower to commit anything | The refusal carries the commit |
| Seeded faults, 6 of 1,800 | A replica whose peers had all moved away never learned of its removal | Tombstones keep the membership that removed them |
| Scripted move under load | The entries after a running snapshot were compacted, so one snapshot followed another | They have their own limit |
| Review | Membership changes take effect when applied, so entries after a pending change to two voters could commit without one of the two, which the recovery of a lone survivor relies on | No entry is proposed while that change is pending |

Of six bugs seeded into the guards, the first tests caught four. They missed an acknowledgement before the sync
and a replica created on the wrong incarnation, and gained a test for each.
