# Open: an empty disk confirms an old copy

The `last4` tester, a model, reproduced it from a lead. The script is `replication/empty_disk_confirms_old_copy`.

**Symptom.** Nodes 1 and 2 commit while node 3 is down. Node 1 starts on an empty directory, and node 2 on a copy from before that commit.
The vat then serves without the commit, and the caller gets no error. That happened in 3 of 3 runs, and in one run of 0.2.0.
With two empty directories the vat stays unavailable, and if node 1 keeps its data, nothing is lost.
In one run node 1's original directory returned afterwards, and the vat was unavailable for the 20 s that were observed.

**Cause,** by reading. `record_met_node` counts a heartbeat from any disk of a peer, although an empty one has no witness. `surveyed_voters` skips a voter whose disk is lost.

**Why it is open.** It was found too late to test a fix, and none was tried. A copy could withhold its vote while a voter that it has not met on its former disk is lost.
