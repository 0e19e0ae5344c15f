# A restored cluster stays closed until the operator opens it

**Problem:** a restore undoes each `replaceRef` and `revoke` after its snapshot, and [cannot know of them](../../bugs/secrets/restore-revives-tokens.md). Release 0.3.0 printed a warning.
But its nodes served as soon as they started, so the holder of a revoked token could act before the operator. An overdue timer through a revoked reference
always did.

**Decision:** with the old key, the cluster refuses requests with tokens unless they have the operator's credential, and neither ships messages nor fires timers,
until `vatline cluster open`. Unlike the rejected option that only accepted the risk, this gives the operator time to act.

| Where the state could be | Verdict |
|---|---|
| A file or setting of each node | An added node or a lost file would be open, and the command would need every host |
| The signed secrets | Opening would need the authority's key and a majority of every vat. The core and the simulator do not see them |
| A row in each vat | One commit per vat, and a new vat would have to inherit it |
| **A record of the cluster map** | The restore already writes the map to every node, and gossip spreads each change |

The state only goes from closed to open, so a stale map errs on the safe side, with one exception. A node with an empty disk starts from the founding map, and an added node from none.
Neither has the record. So a map below version 2 counts as unknown: the node redirects clients and holds messages. An ordinary cluster is past that version with its first deploy, before any token exists.

| Choice | Reason |
|---|---|
| The sender holds messages | A receiver that ignores two shipments counts as stalled, and timers would then pass the messages before them |
| Channels and timers poll at the delivery interval | Both already have that timer, so opening needs no event |
| The refusal is `timeline_unavailable` | A backend may discard a token after a 403, and `overloaded` asks for a backoff that cannot help. Released clients do not know a new code |
| Outcome requests are refused too | One aborts its call id for good |
| `vatline call` needs `--operator` | Otherwise every script that uses the cluster directory would pass |
| `--new-cluster-key` is open | No old token works. Stored references that were revoked do, as the restore warns |

**Limit:** a revocation that the operator does not repeat stays undone.

**Tests:** `closed_cluster.rs` (end to end) covers the limit, HTTP on every node, a killed leader, a restart, an emptied disk, an added node that leads, and a node that misses the opening. The
simulator's and the fault tests' restores are closed and then opened; `a_restored_cut_has_whole_transactions_and_every_acknowledged_one` cuts the power of nodes in between.
