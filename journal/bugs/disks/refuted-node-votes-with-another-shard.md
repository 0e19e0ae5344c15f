# A node that its peers had refuted voted with another shard, and acknowledged commits were lost

**Finder:** an independent tester, which is a model. **Script:** `rolled_back_shard_votes_on_stale_node`. Release 0.4.0 has it too.

**Symptom.** A machine with six shards returned to a snapshot. Two running peers had seen its later writes, and it logged that its disk was stale. It still formed a majority with a
lagging replica, and the vat lost 20 commits for good.

**Cause.** Each shard had its own disk state, and heard only the peers that share a timeline with it. A snapshot returns all shards together.

**Fix.** The shards of a process exchange one request and one reply at the start. A shard replies when its own peers have had the chance to object, and none is ready before all others have replied.
A refutation by another host, also a late one, makes every shard distrust its disk. A node value keeps it until all have stored that, so a crash in between repeats it.
Local checks are not shared, because they are exact for each log.

**Rejected.** A stored count of refutations for each shard. A shard that 0.4.0 adds after a downgrade would lack the count, and be distrusted at the next upgrade.

**Cost.** A start takes as long as the slowest shard's check. After a refutation all shards get their replicas anew. The messages never leave the process, so the fix does not wait for `upgrade finalize`.

**Tests.** `refutation_of_one_shard_withholds_the_votes_of_all` and `no_shard_is_ready_while_another_waits_for_its_peers` of the simulator.
