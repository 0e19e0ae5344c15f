# An empty disk confirmed a deposed leader's end of the record

It was the limit of [an earlier fix](deposed-leader-ends-record.md). The `breakcore3` tester, a model, showed it with `clients/empty_disk_confirms_deposed_leader`.

**Symptom.** `skip_to_end` returned position 1 after it had returned 2, in 2 of 3 runs. The script raises the leader's `missed_heartbeat_count`; with the default, no run met the window.

**Cause.** A leader's claim stood unless a reply had a later term. A node without the replica has no term, and still counted toward the majority.

**Fix.** A leader names its voters, and both clients keep its claim only if a majority of those report a term, and none a later one. A node reports a term only for a replica
that votes, and only after its disk was checked. That also covers nodes which the vat has left, where a stale map had named them.

**Cost.** A count has the voters of each led timeline.

**Tests.** `a_deposed_leader_does_not_tell_a_follower_that_nothing_is_new` has a case with an empty disk, as has "a follower fails if only a leader and a node without its replica answer".
