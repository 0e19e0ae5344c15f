# One node that could not upload stopped the restorable point

**Finder:** an independent tester, a model. **Script:** `open/recovery/one_failing_uploader_stops_restorable_point`.

**Symptom.** One node of three restarted without its archive volume. A recovery then had 20 of 448 calls, although its peers had uploaded all entries.

**Cause.** Only the leader's report proves that an active timeline has no later entry, and the node kept its leaderships.

**Fix.** A node with an archive tells its peers the age of its last upload. A node whose uploads fail or hang, while most peers have uploaded over 3 s after that began, is degraded with the cause `stalled_uploads`, and transfers its leaderships.
The evidence is a peer's success and not the absence of a failure, because an outage reaches the nodes at different times. So nothing moves if all uploads fail.

**Rejected.** A proof from followers alone: they cannot know what a quiet leader will still commit below their clocks.

**Cost.** It needs cluster version 2. The point stands still for about 6 s and the transfers. Each heartbeat of a node with an archive has a few more bytes.

**Tests.** `node_transfers_its_leaderships_only_while_its_peers_upload`, and on processes `one_node_that_cannot_upload_does_not_stop_the_restorable_point`.
