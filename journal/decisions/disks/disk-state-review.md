# Review of the disk state

A model that wrote none of the [disk state](disk-state.md) read it against three promises: an untrusted replica neither votes nor answers,
an accepted rollback continues from the most recent replica, and a crash or a power loss of all nodes needs no operator.

## A copy of a single node lost commits

A node served a copy if none of its files named another member, because a cluster of one tolerates no faulty replica. But the copy
itself was the evidence for that. On real processes: copy the directory of a single node, add two nodes, commit, and start only node 1 on the copy.
It acknowledged a deposit and answered 71 for a balance of 78. Its peers then refuted it, and the balance was 77. One replica of three had lost writes.

No local check can tell that copy from a move of a single node, so the exception is deleted. The price is one command after a move or a `chown`.

## A restart during the acceptance let an older copy win

A reinstated replica waited only for running voters, and forgot at a restart that it followed a rollback. The worst order: the most recent copy is
accepted and crashes, the two older ones elect a leader, and the first returns as trusted with other entries at committed indexes.

| Option | Verdict |
|---|---|
| Wait for every voter that `--without` does not name | Rejected on paper. The membership of an old copy can name a node that has left the cluster |
| Wait for the peers that the node has heard | Rejected on paper. The nodes can disagree with what the operator saw |
| **The command names its recipients** | Chosen. Each node stores them, with the timelines that have not caught up with a leader |

The list of timelines shrinks at each tick, so a later power loss needs only a majority. A replica that waits for a recipient counts as withheld
in `status`. Otherwise the repeated command would find nothing to do.

The first version still waited for every running voter that was withheld. Its new test stalled: after a power loss within that tick, the replicas waited for the omitted node, which had returned as stale.

## An abandoned map spread

A revocation was a mark on a witness, so a node that had never exchanged heartbeats with the omitted one revoked nothing, and fetched its later map. It now stores
a revoked witness without an incarnation, and answers any directory message of that node with a handshake. The command also ignored unreachable nodes without a replica
of a blocked timeline, although each has a map. It now requires all of them in `--without` when the directory is rolled back.

## Readiness

`/ready` was 200 on an untrusted disk, so a rolling restart that changes the owner at each mount could outrun the catch-up. It is now 503.
`status` and the command connect to the nodes' own addresses, and `/health` stays 200, so that no supervisor restarts the node.

## The two changed random tests

Both were checked by reading, and keep every safety assertion.

- `remove_moved_replicas` makes the call that the directory's `handle_assignment` makes. It does so only after commits have resumed, which is later than the directory.
- `TwoOldCopies` returns the second original only if that node is down. Otherwise a new vat can lose two of its three replica ids, and nothing proves that the second never voted.

## An omitted node returned after a second fault

Two tests reproduced these. A node whose disk was replaced after the rollback knew of no revocation, and fetched the abandoned map.
And a second acceptance reinstated the omitted node's log, with 96 turns against the leader's 48.

Heartbeats now name the omitted nodes beside the time of the rollback. A disk that adopts that time also revokes them.
An omitted node marks each withheld replica as abandoned if the voters that were not omitted are a majority, because that timeline could continue without it.

| Option | Verdict |
|---|---|
| Refuse every disk that has missed a rollback | Rejected on paper. It can have the only replica of a timeline |
| The revocation names the blocked timelines | Rejected on paper. The list is unbounded, and includes timelines that could not continue |
| Accept the disk, and skip its abandoned replicas | Failed the test. Peers accept a whole incarnation, so the leader never replaced the skipped replica |
| **Accept the disk once leaders have replaced its abandoned replicas** | Chosen. They answer surveys like an empty disk, and the command retries meanwhile |

The price: if the other voters of such a timeline have lost their majority for good, only a salvage reads the abandoned replica.

## What remains

By reading. [Histories](../record/cluster-histories.md) have since fixed both:

- An empty disk that reaches an omitted node before any node that follows the rollback can still fetch the abandoned map.
- The omitted node judges by its own membership. If its abandoned log has moved most voters to omitted nodes, a second acceptance reinstates it.
  It also reinstates the returned original of an accepted copy, which no `--without` names.
