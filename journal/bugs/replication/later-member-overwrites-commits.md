# A replica of an abandoned history won elections at the upgrade, and overwrote acknowledged calls

**Finder:** the developer who fixed [diverged replicas](diverged-replicas-serve.md), a model, in one run. **Script:** `upgrade_of_diverged_replicas_loses_calls`.

**Symptom.** After an `accept-rollback` of 0.4.0, the upgrade lost 141 of 2,166 calls that 0.4.0 had acknowledged since. The script keeps the node of the other history stopped until the upgrade, so that 0.4.0 overwrites nothing. It lost 73 to 183 of 720 calls in 4 of 5 runs.

**Cause.** Nodes 1 and 2 had the membership 1, 2, 3, and node 4 had a later one with later terms. Raft lets a replica vote for a candidate that it does not know, because it may be behind. So node 4 won, and sent snapshots.
The recipient compared a snapshot only with its applied state. A replica logs its commit index only with its next entry, so after the restart the last acknowledged call was applied on neither node, and nothing contradicted the snapshot.
Of 180 lost calls that were examined, 165 had no conflict in any log, and 15 had one on a single node, which left node 4 a majority with the other.

**Fix.** A replica helps a member whose addition is not in its log only after it has asked that member and its own running voters (`replica/later_members.rs`). This covers votes, and snapshots from anyone but its leader.
It refuses if the two summaries contradict each other, or if a majority of its voters has logged no change of the membership. Such a change cannot have been committed in this history, and that majority elects a leader itself, which applies the last entries and so shows the conflict.
A replica that a rollback has reinstated is exempt until it has caught up, because there a majority can lack a committed change.

After an accepted rollback, these messages and the comparison of digests no longer wait for `upgrade finalize`. A node sends them only to a peer whose heartbeat numbers start at 2^48, which marks this release, and which 0.4.0 takes for ordinary numbers. The proof by a majority also works against a candidate of 0.4.0.

`status` now also names a replica that conflicts with a voter and reaches no majority, if the timeline continues without it. Such a replica can count a drained node as agreeing, and was listed only as under-replicated.

**Rejected.**
- Comparing the unapplied entries too. An uncommitted entry may legally contradict a later leader.
- Recording a conflict from the proof by a majority. A late request of an abandoned disk would then exclude a healthy replica for good, whereas a refusal costs only a retry.
- Comparing all digests at cluster version 1 in every cluster. It adds messages to every rolling upgrade, and races the elections anyway.
- Marking the heartbeats of every cluster. That was the first version, and `hot_leader_and_its_successor_survive_the_packets_of_600_nodes` failed with it.

**Cost.** One round trip before a replica that is behind votes for a new member. About 5 bytes in each heartbeat of a cluster that has accepted a rollback. Two new messages between replicas, and no new stored format.

**Limits.** What 0.4.0 has overwritten is gone: with `--no-upgrade`, a mere restart on 0.4.0 lost 702 of 720 calls. A node of 0.4.0 still votes for the other history.
If only one node of the surviving history runs, and it has applied nothing that contradicts the candidate, it votes: the two disks are then those of an ordinary move that this node has missed. The same holds if that history was changing its own membership at the stop.

**Tests.** `later_member_of_another_history_overwrites_no_acknowledged_entry`, `later_member_that_disagrees_gets_no_vote_at_cluster_version_1` and `diverged_replica_is_found_before_the_finalization_after_a_rollback_unless_it_runs_the_previous_release` failed before.
`later_member_of_the_same_history_gets_the_vote_of_a_replica_that_is_behind` guards the ordinary case, and `isolated_replica_is_diverged_if_the_timeline_continues_without_it_and_no_link_is_cut` fails if the status ignores isolated replicas.

The refused replicas now outlast the upgrade also where no conflict is known, which exposed [another bug](foreign-removal-deletes-new-voter.md).
