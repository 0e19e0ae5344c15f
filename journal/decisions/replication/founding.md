# Creating a timeline only once

## The problem

An empty `.nobackup` in `active/state/tables/` of three stopped nodes made `lsm-tree` refuse to open. Each node took that
for damage and moved its intact data aside. The three empty disks confirmed to each other that none had a replica, founded
a healthy, empty cluster, and answered `aborted` for a committed call.

The [rule of creation](../disks/replica-identity.md) asked whether any *disk* had had a replica, which is enough for one lost disk
only. Reading it again showed a second case, which we then reproduced on release 0.1.0: on 12 nodes, deleting the data
directories of one vat's three replicas created that vat again, with the same wrong outcome, although the directory never
lost its majority. A guard on the founding of the cluster alone would have left that open.

## Options

| Option | Why not |
|---|---|
| `damaged-N` forbids founding | It disappears with the data directory. Kept as a second guard |
| A marker outside the data directory says that the node has held data | Deleting one more file grants permission, and clusters of 0.1.0 have no marker |
| An operator command founds the cluster | Safest, but every installation script needs a new step, and a script that repeats it at each boot is as unsafe as before |
| The map marks each timeline as created | A directory commit and a map version before the first write of every new vat |
| **A permit that the node deletes, and disks that register with the directory** | Chosen |

A disk *covers* a timeline if no earlier disk of its node can have hosted it. A timeline is created when no founder has a
replica and at least half of them cover it, since half meets every majority that could have committed. Requiring all would
let one lost disk block a new vat for good. Requiring one is wrong: it can be the founder that never received its replica.

- The directory timeline is covered by `founding.permit`. The node deletes it between the sync of its first replica and the
  first message that depends on it. Deleting it earlier would let a power loss during founding leave a cluster that can
  never start.
- Vats are covered from the directory's timeline count at the disk's registration on. Only the first disk of a founder
  covers all, by a row that the founding leader writes. We first planned to let the permit cover the vats too, but
  machines that are installed again from the original configuration get their permits back.
- A disk of 0.1.0, or of a restore, has a map and no registration, and covers all vats. Otherwise a spare that was being
  created during the upgrade would never start.

What remains: all founders of the directory, with empty disks *and* new copies of their permits, cannot be told from a first
start. The first deploy deletes the permits in the operator's directory for that reason, and
[permits expire](../../bugs/disks/mounted-permits-found-cluster-again.md).

## Cost and evidence

The first vats now wait for the directory's election and one commit. `cluster start` of a new cluster, three alternating
runs on a busy machine, in ms. The new build was a debug build, so the difference is an upper bound.

| Nodes | 0.1.0 | Now |
|---|---|---|
| 1 | 176, 105, 200 | 233, 196, 239 |
| 3 | 250, 296, 312 | 309, 285, 250 |
| 9 | 604, 462, 579 | 477, 548, 579 |

| Mistake | Found by | Fix |
|---|---|---|
| A timeline counted as lost only once all of its nodes had refused to create it. When the same disks held the directory's majority, they never registered, and `cluster start` waited for 120 s without a remedy | The process test on 9 nodes | Lost means that a majority runs without a replica |
| The scenario in which all disks are lost passed with the rule disabled, because an empty cluster has no code and answers no call | Disabling the rule | It also counts replicas |
| A stray file in `log/` hid the loss of all segments, and a log or store of another directory passed for a copy | Reading every directory listing | Segments are counted, and `identity` binds the three parts |
