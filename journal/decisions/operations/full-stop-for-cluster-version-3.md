# Cluster version 3 needs one full stop

The speed work changes footprints, batches, the policy of streams, pings and snapshots. The question was whether 0.5.0 can still be replaced node by node.

| Option | Cost |
|---|---|
| A gate on each message | It suffices only for additions. A mixed cluster would also need both policies of streams and both encodings of a footprint, so two implementations of the hot path, and tests of their combinations |
| **One full stop** | An outage of one restart. The way back is a backup |

**Chosen: one full stop.** `PEER_PROTOCOL_VERSION` is 5, so nodes of 0.5.0 and of this release refuse each other in both directions. A node writes version 3 to
`cluster-version` as soon as it has locked and identified its data directory, before it writes a record, so 0.5.0 then refuses the directory. Writing it before the lock was rejected: a
mistaken start beside a running node would have kept that node from restarting. The machinery of rolling upgrades stays for the next release, and the fault tests still exercise it with an emulated one.

That also deleted everything that wrote cluster version 1: the gates in replication, the second copy of the job and task classes, and the marked heartbeats. Data of that version still opens, and
no longer needs `upgrade finalize`. The tests of its tasks use a stored bundle.

## What the deletion showed

The tests of replication had run at version 1 unless they asked for 2. Two failed once they ran what production runs.

| Test | Cause | Change |
|---|---|---|
| `limit_on_uncheckpointed_bytes_includes_the_running_checkpoint` | Its bound omitted the witness records of the two peers, which a tick logs after the load has stopped, in a frame of 8 KiB each. It had passed by the phase of its checkpoints | The bound is unchanged for the 50 ms after each step. A new assertion allows exactly those two frames later |
| `replica_of_another_history_without_a_known_conflict_removes_no_new_voter` | Its precondition failed: the replica of the other history had already been removed when the test cut its links | The cut precedes the move |

Deleted, because their cluster version no longer runs: `first_cluster_version_gives_no_domain_a_majority_and_writes_no_joint_role`, `a_deploy_keeps_the_classes_of_the_fourth_release_until_the_finalization`,
`a_subclass_replaces_no_private_method_of_the_queue_of_cluster_version_1`, and the test of a diverged replica that runs 0.4.0.
