# One disk state

## The problem

Twelve mechanisms in four crates decided whether a disk could vote, and over 30 bug entries concern them. Two losses of acknowledged
commits were still open: [two old copies](../../bugs/disks/two-old-copies.md) confirmed each other, and an empty disk confirmed
[a copy from before an upgrade](../../bugs/disks/empty-disk-confirms-unreplicated-copy.md). Two outages could only be ended by a salvage.

All had one cause. A copy kept the identity of its original, and voted once nobody had objected. So it had to work out who could
object, from its own outdated data: voters that had joined since, disks that had been replaced since, and deposed leaders. Each fix added
one of those sets, and the next fix an exemption from it. And silence is no evidence if the silent disk is old too.

## The rule

Any doubt starts a new incarnation. To its peers the node then has an empty disk, a case with an exact argument: a replica id
exists on one incarnation, and only a majority of the others can add another. The former replicas stay on the disk, withheld.
Nothing confirms a copy any more. `replicator/disk_state.rs` has the whole decision.

| Option | Verdict |
|---|---|
| Store only the verdict of the log's witness, and keep the other checks | Rejected. Two old copies on new machines would still lose commits, and it is a thirteenth mechanism |
| Keep the identity, and trust a replica once a leader has committed a later entry without it | Rejected on paper, although it needs no snapshot. The original may have hosted replicas that the copy has never heard of, so the generations and met disks would stay. A confirmed leadership without a new entry is not even safe: with five voters, a forgotten vote can still elect a rival |
| Trust copies once every member has met them | Rejected. It spares the command after a move of all nodes, and is exactly the loss with two old copies |
| **A new incarnation** | Chosen |

The price is a snapshot of each replica after a move or a `chown`, and an operator when a majority is affected at once. That includes either
node of a cluster of two, and restored directories that are copied to their hosts.

An exception for a cluster of one [lost commits](disk-state-review.md), and is deleted.

## Accepting a rollback

| Option | Verdict |
|---|---|
| Force a membership of one on the most recent replica, and grow it again | Rejected on paper. A move of a whole cluster would copy every vat twice, and an absent majority could return as a second leader |
| **Host the withheld replicas again, and list their incarnations in heartbeats** | Chosen. Current copies of all disks resume without a membership change |

Raft assumes that nobody forgets, so reinstating alone would let replicas diverge. Each of these has a test in the `disk_state.rs` or `disks.rs` of its crate:

| Hazard | Measure |
|---|---|
| Two copies are accepted first, and outvote a more recent third | The survey of a reinstated replica also waits for running voters that are still withheld |
| Two copies revive a timeline that has moved away | A node whose replica was removed reports a log beyond the asker's |
| An unreachable node returns with commits at indexes that have been reused | Every running node revokes its witness of that disk, which is then stale. It also discards its map |
| The original of an accepted copy returns | Peers revoke the witnesses of accepted incarnations |
| The nodes have a later map than the directory's rows | The directory's leader writes the missing records from its cache |

## Wrong guesses

- The lineages of `returned_disk` seemed unnecessary, because a file-level copy has a new incarnation before any late objection arrives. But without them
  two undetectable rollbacks stopped every timeline, although the first node had caught up before the second failed. [They are back](../testing/changed-tests.md).
- The directory's loss check existed because a copy kept its registration. A new incarnation registers as recovering by itself.
- A node without other replicas used to refuse to start on an old log, which left the witness intact. Now it starts, so that `status` works, and
  its syncs would have made the current directory look abandoned. The first fix suspended the witness of such a node until the acceptance.
  The new fault `two-old-copies` failed in its first run, because replicated nodes have the same problem: the old log outgrew the current one within 3 s, so the
  current one was stale at its return. The witness now keeps the sequence of each branch until a rollback is accepted. That replaced the suspension and the witness's flag for unreplicated logs.

## Random searches

| Search | Failures | Cause |
|---|---|---|
| Two old copies in the simulator, 2,500 seeds | 2, of progress | The scenario lost two disks of one new spare vat for good. It was founded on one node's copy and on the current disk of the other, which was down. Then only the first got its original back. Now both do in that case |
| Acceptances of current copies, 1,000 seeds | 1 | A reinstated replica stayed without a leader after its timeline had moved, because its peers had lost their tombstones. The directory removes it, and the test now does the same |
| | 1 | An older bug: a leader that had stopped serving raised `Confirmed` for late acceptances of its former fences. It now ignores them |

## What remains

- [A rollback of a whole machine](../../bugs/disks/rolled-back-device.md) is undetectable while its witnesses are down.
- [The review](disk-state-review.md#what-remains) has two more.
