# Open: an empty disk confirms an old copy

The `last4` tester, a model, reproduced it from a lead. The script is `replication/empty_disk_confirms_old_copy`.

**Symptom.** Nodes 1 and 2 commit while node 3 is down. Node 1 starts on an empty directory, and node 2 on a copy from before that commit.
The vat then serves without the commit, and the caller gets no error. That happened in 3 of 3 runs, and in one run of 0.2.0.
With two empty directories the vat stays unavailable, and if node 1 keeps its data, nothing is lost.
In one run node 1's original directory returned afterwards, and the vat was unavailable for the 20 s that were observed.

**Cause,** by reading. `record_met_node` counts a heartbeat from any disk of a peer, although an empty one has no witness. `surveyed_voters` skips a voter whose disk is lost.

**Why it is open.** Two fixes were written. Neither was merged, because neither had run in the simulator or the end-to-end tests.

| Attempt | Result |
|---|---|
| A copy records the incarnation of each peer that it meets, and votes or follows only once it has met each voter's own disk. Until it has caught up, it also casts no vote beside a lost voter. Vote requests and snapshot headers then carry incarnations | The script got an outage, and the commit once node 1's directory had returned. So did one run with a damaged directory, and one with five nodes. A salvage had the copy's commits. Of the scripts in `replication/`, only two other known issues failed |
| Without a change of format: until it has caught up, a copy neither votes nor follows a leader beside a lost voter | The existing tests of replication and of the directory passed. No script was run |

Four of five new tests passed with each. The fifth, with a deposed leader, failed with both. With the second attempt its copy was refuted, so it does not reach that case.

Both cost availability. A current copy beside an empty disk cannot be told from an old one, so a timeline with three voters would then need a salvage too.
By reading, neither detects two copies from one stop beside a third replica that has been down since.
