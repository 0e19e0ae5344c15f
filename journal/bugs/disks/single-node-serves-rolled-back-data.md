# A node without replicas served data that its witness proved old

Found by a model that tested [the log's witness](rolled-back-device.md), with `replication/single_node_serves_rolled_back_data`.

**Symptom.** A single node's data was moved to a new volume. A later start found the files from before the move, logged a warning, served them, and gave a commit the outcome `aborted`.
One of two nodes did the same after the loss of its last log writes, if no heartbeat had reported them yet.

**Cause.** A rolled-back log counted as a copy, and only peers check a copy. We had wanted a single node to be able to return to a copy on purpose.

**Fix.** In a cluster of one or two nodes, such a node refuses to start, and leaves the witness unchanged. The error names the file whose deletion accepts the loss.

**Not changed.** A larger cluster whose nodes all return to copies from one stop still serves them.

**Test.** `unreplicated_log_that_is_rolled_back_is_refused_until_its_witness_is_deleted` in `crates/storage/tests/rollbacks.rs` fails without the refusal. The script follows both remedies.

**Superseded.** [One disk state](../../decisions/disks/disk-state.md) has since replaced these checks, and `vatline node accept-rollback` ends the outages.
