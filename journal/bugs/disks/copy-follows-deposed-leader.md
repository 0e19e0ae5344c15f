# An old copy of a disk acknowledged a deposed leader

The `disks4` tester, a model, found it by reading [the fix of a copy's votes](copy-votes-after-old-snapshot.md). The script is `replication/copy_follows_deposed_leader`.

**Symptom.** While a leader's machine was suspended, a follower committed with a voter that had joined after the follower's data directory was copied.
The follower returned on the copy while that voter was unreachable, and the leader resumed. A query then missed the acknowledged commit, and a call overwrote it.

**Cause.** A leader that resumes needs no vote, and suspects the absent voter only after about a second. The copy had forgotten the later term. It awaited only the nodes
that it knew as peers, so it accepted the leader's entries and fences.

**Fix.** Until a copied replica has caught up, it answers a leader's entries and fences with a request for that leader's membership. It follows the leader once it has met
all voters of the answer, or if it is no voter there. Any election that deposed the leader with the original's vote involved one of those voters, which refutes the copy.
Catching up [proved too early an end](copy-trusts-stale-replica.md).

**Rejected.** Checking the voters in the copy's own log: a fence can arrive before the entries that add them.

**Cost.** A copied replica needs two more round trips before it catches up, and takes no entries while a later voter that it has not met is down and not yet replaced.
The peer protocol is unchanged. Every other follower tests one more flag per message.

**Tests.** In `crates/replication/tests/cluster/deposed_leader.rs`, `copy_acknowledges_no_entry_of_a_deposed_leader` and `copy_accepts_no_fence_of_a_deposed_leader` fail without the fix.
