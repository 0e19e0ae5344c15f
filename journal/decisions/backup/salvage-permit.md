# A node without a majority serves data only with a permit from its host

**Problem:** a node was cut off during the rotations of the operator's credential and of the cluster key. The holder of a copy of the old
cluster directory then took a salvage of its replicas. The `access` tester, a model, showed that on three processes.

Such a node sees what the last survivor of a cluster sees: no peer. A survivor must serve a salvage, and this node must not.

| Option | Result |
|---|---|
| The credential alone (0.2.0) | A retired credential [read the record](../../bugs/secrets/node-with-outdated-secrets.md) |
| Also a proof of the cluster key (0.3.0) | Both secrets are in one directory, and leak together. It also [blocked a real salvage](../../bugs/backup/salvage-after-missed-key-rotation.md), and each relay had to pass the proofs on |
| A signature of the authority | The same: any secret can have been rotated behind the node's back |
| A start option | Restarts the only surviving replica, and stays in the unit file |
| **A file on the node's host** | Whoever can write there can read the disk anyway |

**Decision:** `vatline node allow-salvage` writes `salvage-ID.permit`. The node reads it for each operator request that it cannot confirm, so it needs
no restart and no cache. Status and metrics need no permit. The proof of the key is deleted.

- The permit expires, by default after 12 hours. Otherwise a node that rejoins its cluster would keep it through a later partition.
- Deleting it at the next confirmation was rejected. The majority of one vat can come and go during a salvage, which would then fail midway.
- It names the cluster, because a restore reuses hosts.

**A trap:** a backup skips each node that refuses it. With a permit on only some survivors, a salvage would have taken an older replica without
a word. It now fails and names those nodes. The first version recognized the refusal by `timeline_unavailable`, and four salvage tests failed,
because the client gives a dead node the same code. It now looks for the command in the message.

**Limit:** during the permit, the node serves any credential that it knows, including a retired one. Release 0.3.0 also asked for the key then.

**Tests:** `an_isolated_node_serves_both_old_secrets_only_with_a_permit_from_its_host` and
`a_salvage_does_not_skip_the_most_recent_replica_for_lack_of_a_permit` (end to end).
