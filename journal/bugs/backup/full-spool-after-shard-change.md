# With a full spool, restarts with more shards made running vats unavailable

**Found by** an independent tester, a model: `open/recent/full_spool_after_shard_change_stops_vats`. It was a regression of the [bound on restarts](../memory/restarts-with-full-spool.md).

**Symptom.** Three nodes with full spools restarted with 4 shards instead of 1, got calls, and restarted again. All ran, yet queries and outcome requests got `timeline_unavailable` until the archive returned.

**Cause.** The limits on the log follow a shard's budget, so the first shard replayed more than three times its new limit, and dropped every entry with data. Leaders still appended small turns on their reserve.
A new leader serves only after its whole log has committed, so none did. A lower `memory_limit_bytes` has the same effect on the limit.

**Fix.** That limit now stops only the entries that a leader can commit without the follower. If the other available voters are no majority, or the leader's commit index has not advanced for half a tick while it had uncommitted entries,
the follower uses the allowance of its current start, as in 0.4.0. It does not while its memory budget is exhausted.

**Rejected, by reading.** The reserve for small entries is not enough, because an uncommitted entry can be large. Accepting every uncommitted entry gives a single stalled follower a new allowance at each start again.
Undoing the bound brings back a log that grows with each restart.

**Cost.** Above the limit, a commit that needs such a follower waits for a retransmission, which takes up to two ticks.
If a leader's checkpoints work while those of a majority stall, each restart of those followers admits more log, until two thirds of their memory budget are used.

**Limit.** A follower whose log is above the limit and whose memory is exhausted still drops all entries with data, so a timeline can then lack a serving leader.

**Tests.** `timeline_serves_while_the_logs_of_all_nodes_are_overrun`, which failed before, and `required_followers_with_overrun_logs_drop_entries_while_memory_is_exhausted`.
