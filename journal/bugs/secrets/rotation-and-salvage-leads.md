# Leads on rotations and salvages

Testers, all models, had suspected these by reading. [Three more](../backup/backup-blocked-by-unfinished-move.md) concerned the cut.

| Lead | Result |
|---|---|
| `vatline dev` stops deploying after `rotate operator-credential` | Fixed: it kept its first client, and now creates one for each deploy. Test: `dev_deploys_after_a_rotation_of_the_credential`. |
| A `node add` that times out and later commits blocks rotations | Fixed: the command had unlisted the node, and `rotate` refused a member that `cluster.json` lacks. It now skips one that has never run, with a warning. Test: `a_node_add_that_took_effect_after_its_timeout_blocks_no_rotation`, which also applies the remedy. |

The following were decided by reading, without a run.

| Lead | Result |
|---|---|
| A drained node that still runs gets rotated secrets | True, and [fixed later](drained-node-fetches-secrets.md). |
| Two nodes that `rotate certificates --force` excluded serve their vats with old secrets | True, and no fix exists. To them, the rotation is indistinguishable from a partition, during which a vat with a majority must commit. The command refuses without `--force`, and with it names those timelines. |
| A salvage takes one founder without a replica as proof that a vat never started | It takes it as a replica that has received nothing. The vat is in `salvaged_timelines`, and `restore` needs `--accept-salvage`, as for any other lag. |
| A salvage uses a very old refuted replica | Only if no node that answers has a later term or index. The vat is listed, and the search starts a minute before that replica's last turn, which is [now readable](../backup/salvage-reports-whole-payment-as-partial.md). |

## Contradictions between the documents

| Statements | Result |
|---|---|
| Outcomes hold after a restore, but a committed call can be `aborted` | An aborted call is no longer in a backup. A call after the snapshot is unknowable: the backup is the same whether or not it happened. `guarantees.md` now says which outcomes hold. |
| No safety depends on clocks, but skew could reorder a backup | Already kept, by the hold. |
| A rotation reaches nodes that were down, but a certificate needs the command again | A private key must pass through no other node, and only the operator can sign one. The command does not succeed until the node has it. `guarantees.md` now says so. |
| Missing files never give an empty cluster, but returned permits did | Already kept: a spent permit voids its copies, and a reinstalled cluster answers no call. |
| Nodes hold only the credential's hash, but the console keeps it | They store only the hash. Each connection presents the credential itself, so it passes through memory anyway. The documents now agree. |
