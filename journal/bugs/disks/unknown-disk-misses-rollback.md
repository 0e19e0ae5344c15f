# A disk that the accepted copies had never met returned as trusted

**Trigger.** Copy nodes 1 and 2. Give node 3 an empty disk, and commit. Return 1 and 2 to their copies, run `accept-rollback --without 3`, commit, and start node 3.
A random load first showed it as leaderless timelines. On three real nodes, a list then had the one new entry followed by 26 discarded ones, and the directory had no leader.

**Cause.** The command revoked the incarnations that the running nodes had witnessed. Their witnesses were rolled back too, so they revoked only node 3's first disk.
Its second disk took part in Raft with another history under the same terms.

**Fix.** The command sends its time to all nodes, which store it. A revoked witness has that time. A disk with hosted replicas is stale if a peer has revoked
any disk of its node after the last rollback that it follows. A disk without hosted replicas adopts its peers' time.

| Option, none of them built | Why not |
|---|---|
| The log's witness abandons the other logs of its machine | The node is absent during the command |
| Every disk that lacks the latest rollback is stale | Unrelated nodes that were down would lose their votes, and so would a node that hears a peer before the command |
| A set of random ids | After two rollbacks to the same copies, each side lacks an id of the other, and the abandoned disk would make the cluster stale |

**Limits,** which [histories](../../decisions/record/cluster-histories.md) have since removed. The clock of the command's host orders two rollbacks if the second returns to data from before the first. If it has stepped back past the first, only the remembered disks
are revoked. A node that joined after all the copies were taken has no witness to revoke, so empty its data directory if it is absent.

**Test.** `abandoned_disk_is_stale_although_the_accepted_copies_have_never_met_it`.
