# Each accepted rollback starts a history

## The problem

[Two](../disks/disk-state-review.md) [reviews](../../bugs/disks/unknown-disk-misses-rollback.md) left five suspected wrong answers after `node accept-rollback`. Each now has a deterministic test, which failed before the change:

| Case | Result before |
|---|---|
| Two rollbacks to the same copies, with the command's clock reversed by a temporary patch | The abandoned disk made a current one stale |
| A node joined after the copies, and is down during the command | Node 1 took its map: 484 timelines instead of 10 |
| An empty disk first meets the omitted node | It kept that map: 486 timelines instead of 13 |
| An abandoned move to omitted nodes, and a second acceptance | The leader had 68 turns instead of 50 |
| The original of an accepted copy returns, and a second acceptance | Two replicas had 96 and 47 turns |

The third first passed, because the emptied node had been an accepted copy, whose revoked witness happened to discard the map.

The cause was common. The command listed the disks to distrust, from data that was itself rolled back. It can only know the disks that take part.

## The rule

The command reads the incarnation of each running disk, and sends them all with a random id. Each disk stores its chain of such rollbacks.
Heartbeats and directory messages carry the last id, and nodes with different ids ignore each other. The chain travels only in handshakes.

| The peer's chain | The disk |
|---|---|
| Extends its own, with rollbacks that all name its incarnation | Follows. The command is on its way, or was interrupted |
| Extends its own otherwise | Abandons its replicas and its map, and follows |
| Has diverged, after two rollbacks to the same copies | Does the same once most members run on disks that took part in the peer's last rollback. Until then it logs an error |

This replaces the times, the revoked witnesses and the lists of omitted nodes.

## Options, all judged on paper

| Option | Verdict |
|---|---|
| Order diverged chains by a counter | The counter is rolled back with the copies |
| Both diverged nodes stop | One returned disk would stop the cluster |
| Any majority decides between diverged chains | An abandoned disk and an empty one that has followed it would outvote the only current disk of three |
| Never reinstate an abandoned replica | A vat whose majority was omitted would need a salvage, although nothing has contradicted its log |
| Reinstate it if the other voters had no majority | That is the former rule. It fails for a move, and for two returned originals |
| **Reinstate it if one history has last changed all logs of its timeline** | Chosen. Those logs are states of one run of Raft. A disk remembers the end of each leaderless log when it enters a history, and the command compares the disks |

## The price

- A node that is down during the command becomes stale even if it has no replica of a blocked timeline, so `--without` must name every unreachable node.
- A copy from before an earlier acceptance cannot be told from the original that this abandoned. It is not reinstated beside a replica that has continued.

## Streams

The command removes no [stream branches after gaps](../../bugs/backup/salvage-applies-branch-after-gap.md). With copies from different times, an accepted replica can have a branch and
lack its predecessor. It then applied values that were computed from lost writes.

| Option | Verdict |
|---|---|
| Run `remove_branches_after_gaps` in the command | It needs the batches of all timelines before any participant runs, whereas accepted timelines start one by one |
| Refuse the command if that function would remove a branch | It cannot date a forgotten predecessor, so it would also refuse some plain moves, which lose nothing |
| **The participant remembers its last commit** | Chosen |

The first guess was that a participant cannot know whether its copy has lost anything. But a branch names a predecessor only if that was not applied at its vote. So the predecessor
is applied while the branch is prepared, and directly before it. The participant stores the id of a commit if further branches stay prepared, and discards a branch that names another.
The models of streams run with that rule, and would report a discarded commit. Branches that 0.3.0 prepared cannot be checked, so the command
[refuses a gap before one](../../bugs/disks/rollback-hides-partial-transactions.md).

The two tests of salvages cover it, by starting a cluster from replicas of different times without the removal. No test runs the command itself during a stream.
