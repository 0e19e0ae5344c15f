# A deposed leader confirmed a stale end of the record

A tester, a model, suspected it. The `record3` fixer, also a model, showed it with `clients/paused_leader_confirms_stale_end`.

**Symptom.** Just after a paused leader had resumed, `skip_to_end` returned position 1, although an earlier request had returned 2.

**Cause.** [A survey](record-end-without-leader.md) took any node's claim to lead a timeline, if a majority of its replicas answered at all.
It did not check that those follow it. An idle follower and a search by id without a target use the same survey.

**Fix.** Each reply has the term of every replica's last entry, and both clients drop a claim if another reply has a higher one. What a successor has
acknowledged is in a majority's logs, so any answering majority shows its term. Raft's current term would also reject a sound leader after a failed campaign.

The end of a single timeline was not affected, by reading: `Locate` already asks a majority whom it follows. A first script with `vatline record --id`
passed twice without the fix, presumably because a new connection took longer than the leader kept its role.

**Limit.** A node with an empty disk has no term. If only it and a deposed leader answer, the claim stood, until [a later fix](empty-disk-confirms-leader.md).

**Cost.** A count has one more pair of numbers for each replica.

**Tests.** Those of `client/tests/failover/record.rs`, and "a follower fails if only a deposed leader answers", all on mock nodes.
