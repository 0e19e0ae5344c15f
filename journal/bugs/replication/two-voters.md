# A timeline with two voters never recovered from the loss of one

Found by the `remainders` tester, a model, with `growth_from_one_node_needs_both_voters`, `disk_replacement_needs_both_voters` and
`vat_created_during_upgrade_needs_both_founders` in `replication/`.

**Symptom.** One of two voters failed while the third node was down or receiving its snapshot. The vat stayed unavailable with two of its
three nodes running, and a drain of the failed node never ended.

**Cause.** A member became a voter only after it had caught up. That protects a majority of 3 voters from a slow fourth, but a third
voter can only help: the majority is 2 either way.

**Fix.**
- With two voters and a larger target, the leader adds the third at once. For a node that is down it takes the disk that the map or its
  own witness names. A wrong guess is a lost member, which is replaced as usual.
- A replica without a leader sends a snapshot to a voter that has no rows, which votes only afterwards. The first version let it vote
  without rows, like a founder. That is safe too, but we promise that an empty disk catches up before it votes.
- A sole voter gains both others in one entry, once one has caught up. Those two are a majority without it. So it proposes and
  confirms nothing while the entry is pending, and after a restart it commits the entry before it campaigns.
- A move neither ends nor removes a working replica while such a voter is still being filled.
- A replica now watches its leader even if the membership of its snapshot predates that leader.

**Rejected.** Letting the directory declare one of two voters dead gives the survivor a quorum of one, which does not intersect a majority
of the previous three. Replacing a lost replica in one entry has the same flaw if its disk returns.

**Limit.** Replacing a lost disk still takes two entries, and a second failure before both are committed is the loss of a majority.

**Tests.** `crates/replication/tests/cluster/third_voter.rs`. The crate's fault schedules passed on 1,600 new seeds.
