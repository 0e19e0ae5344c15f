# Partly open: a rolled-back block device loses commits while its witnesses are down

The documents had admitted it (K22). A model wrote `replication/rolled_back_device_loses_commit`.

**Symptom.** A commit is on nodes 1 and 2. Node 2's device returns to its state before the write, and node 1 stays down. Nodes 2 and 3
elect a log without the commit.

**A wrong argument.** We first held that any further witness must sync before every acknowledgement, and so is a fourth replica. But a witness
only has to survive the rollback, and a stale one still reveals every rollback that goes back further than it does.

**Partial fix.** After each log sync, and before it reports that sync, the writer overwrites 8 bytes in `log-witness/`, beside `known_members_file`, with
the durable sequence. It never syncs them. The file is exact while the kernel runs, and after a power loss as old as the kernel's last writeback. A log that
ends before its witness counts as a copy, whose replicas wait for all other voters. That covers the restored snapshot of a data volume, and a volume that drops
synced writes while its machine runs.

| Other option | Verdict |
|---|---|
| Let the witness refute the disk, as a peer does | A single node, or a whole cluster, could no longer return to a copy on purpose. [One or two nodes now refuse, with a remedy](single-node-serves-rolled-back-data.md) |
| Peers of other timelines as witnesses | They are already: the count of records is per node, and a start waits for every reachable peer of any replica |
| The directory, or all members, as witnesses | It adds nothing to the script, where nodes 1 to 3 are the cluster. Elsewhere it matters only if every peer of the node is down or has been since the snapshot. Not built |
| Wait for every voter after every restart | Safe, but a timeline with a majority would refuse work; see below |
| Wait for the absent voter for a limited time | It delays every such restart, and a longer outage loses the commit all the same |

**Cost.** One `pwrite` to the page cache per log sync, on the commit path. Not measured here. A hung device under `known_members_file` can now stall the log.

**Test.** `log_that_is_rolled_back_in_place_counts_as_a_copy_if_its_witness_remains` in `crates/storage/tests/data_directory.rs`. Its cases with a lost witness show the earlier verdict.

## What remains, and why no fix exists

`replication/rolled_back_machine_loses_commit`: the witness is rolled back too, as by the snapshot of a whole machine, or of a device that has both directories.

Take a second run, in which nodes 1 and 2 lose power just before the write, and node 1 never returns. Every running node has the same bytes and receives the same
messages in both runs. The second has lost one replica of three, and the promises that a commit survives a minority and that only a timeline without a
majority refuses work require nodes 2 and 3 to serve. So they serve in the first. Refusing in both means that a restarted majority is no majority; acknowledging only after a third
machine knows of the write means that two nodes of three cannot commit. In the first run, two replicas of three are faulty at once.

Copies from different times refute each other, and [keep their data](refuted-disk-discards-only-copy.md) for a salvage.
