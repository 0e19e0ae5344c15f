# A node keeps room on its disk

## Problem

Nothing measured free space, and a failed write stops a node. With 6 nodes in 3 zones and disks that were 40% full, the loss of one node doubled the data of its neighbor, which stopped. The
next repair filled the others: 4 of the 5 survivors stopped within 70 s, and no vat was available. A compaction alone stopped nodes that were 70% full.

## Options

| Question | Options | Choice |
|---|---|---|
| Who decides | The directory could plan with the sizes of vats, but knows none, and a plan is old by the time of a move | The recipient refuses. Heartbeats spare the senders the attempt, and a report lets the directory choose other nodes |
| Limits | A percentage of the file system refuses a small node on a large, shared and nearly full one, as on a developer's machine | Relative to the node's own rows, above a reserve |
| The compaction's reserve | One for each shard doubles the need of a small node. Counting the running compaction as used makes the pressure flap | One reserve, for which the shards take turns when room is short. A compaction's output counts as free. One that might not fit is postponed |
| One full replica | Refusing its vats' calls would let one disk stop a third of the cluster, where it used to stop one node | It is degraded, and in the end drops entries. Calls are refused only without a majority that has room |
| What is growth | Even an overwrite adds an outcome and a turn | Every call that deletes nothing |

The root checks the timelines of a call against the heartbeats that it gets. So in a large cluster a call can still grow a full vat that shares no node with its root. The last level stops that, with a timeout instead of a clear refusal.
A node that has stopped receiving a large snapshot keeps the received rows until the next attempt.

## Measurements

| Run | Before | After |
|---|---|---|
| The loss above, on disks of 240 MiB | 4 of 5 nodes stop, no vat is available | All 5 run, all 48 vats are available, and the repair waits |
| `reproductions/full_disks_refuse_growth.py`, on disks of 256 MiB | | A warning at about three quarters of the data that fits; then refusals, while queries and deletions are served |

**A mistake.** In the first run of the second, one node still stopped. A compaction's output counted as free until its whole input had been deleted, which is done in steps, so the freed part counted twice. The
compaction could also take all the free space from a simultaneous checkpoint, and now leaves it an eighth.
