# A node that had missed a rotation trusted its own secrets

**Finders:** the `access` and `leads` testers, which are models.

| Script | Symptom |
|---|---|
| `access/old_credential_deploys_through_returning_node` | A retired credential deployed code through a node that had been cut off |
| `access/isolated_node_keeps_old_credential` | Such a node served the record to the old credential, and failed about 10 of 24 commands with the new one |
| `access/resumed_leader_refuses_new_token` | A leader that had been paused gave a final 403 for a new token |
| `leads/staged_key_converts_old_token` | A node with a staged key exchanged a token of the old key for one of the new |

**Cause:** each node checked secrets against its own copy, however old, and the directory's leader executed any peer's command. In the last
case, the key with the highest index counted as the oldest, and a staged key is last.

**Fix:**
- A rotation reaches [a majority of every timeline](rotation-misses-timeline-majority.md). So a node asks its peers for their versions,
  and is current once a majority of any one timeline has nothing newer. Operator requests and final refusals of tokens, assigned ids and
  credentials wait for a round that started after them. After 1.5 s they get `timeline_unavailable`. No clock is trusted.
- Each command carries its credential's digest, and the directory's leader ignores those that it does not accept. A refusal could be wrong,
  since an earlier copy may have taken effect.
- Keys are ranked in the order that they will have after activation.

**The conflict:** a salvage and the record must work on the last survivor of a cluster, which cannot be told from a cut-off node that has missed a
rotation. Release 0.3.0 served an operator who also proved the cluster key, and so whoever had both old secrets.
[A permit on the node's host](../../decisions/backup/salvage-permit.md) has replaced that proof.

**Rejected:** confirming through the directory's leader costs a log entry for each round, and would stop the record while only the directory
has no majority.

**Cost:** one round trip for each operator request and each invalid token. Valid calls do not wait. The console and `/v1/record` show no data
on a node that reaches no majority.

The fourth script needs `--force` to reach its trigger now, and passes with it.

**Tests:** the three on isolated and paused nodes in `end_to_end/rotation/missed.rs`, which fail with the binary of 0.2.0,
`the_leader_ignores_the_commands_of_a_credential_that_it_has_retired` and `a_result_gets_the_oldest_key_of_its_request_through_later_changes`.
