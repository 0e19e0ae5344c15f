# An empty disk confirmed an old copy

The `last4` tester, a model, reproduced it from a lead. The script is `replication/empty_disk_confirms_old_copy`.

**Symptom.** Nodes 1 and 2 commit while node 3 is down. Node 1 starts on an empty directory, and node 2 on a copy from before that commit.
The vat then served without the commit, and the caller got no error. That happened in 3 of 3 runs, and in one run of 0.2.0.

**Cause.** A copy counted a heartbeat from any disk of a peer as that peer's check, although an empty one has no witness. Its survey skipped a voter whose disk was lost.

**Fix.** A copy stores the incarnation of each peer that it meets. It votes, follows a leader or founds a vat only once it has met each voter's own disk.
Until it has caught up, it also casts no vote beside a lost voter, since the disk that it met can have been another old copy.
`status` counts neither such a replica, nor a leaderless one that waits for an unmet voter of its log, as working.

**Rejected.** Without a change of format, a copy can only refuse while it sees the voter on another disk. After a restart with that node down, it followed a deposed leader.
It also founded a vat again. The second and third tests below fail with that attempt.

**A wrong test.** The test with a deposed leader first failed with both attempts. The paused leader still received the original's queued heartbeats, and rightly refuted the copy. The test now drops them.

**Cost.** A current copy beside an empty disk cannot be told from an old one. So a timeline with three voters now stays unavailable in that case too, also if both other disks are copies.
The node logs the remedies: the return of the missing disk, or a salvage, which `replication/unverifiable_copy_is_salvaged` tests.
Vote requests and snapshot headers carry an incarnation for each voter, in the unreleased version 3 of the peer protocol. A copy stores one more node value.

**Tests.** In `crates/replication/tests/cluster/lost_witness.rs`, these fail without the fix:

1. `empty_disk_does_not_confirm_an_old_copy`
2. `empty_disk_does_not_let_an_old_copy_follow_a_deposed_leader`
3. `empty_disk_does_not_confirm_a_copy_from_before_its_replica`
4. `copy_that_later_proves_old_does_not_confirm_another`
5. `five_voters_tolerate_an_empty_disk_with_one_old_copy_but_not_with_two`
6. `current_copy_votes_once_the_missing_disk_returns`

Three more check that disks can still be replaced once the copies have caught up.

**A changed test.** `neither_an_absent_node_nor_an_empty_disk_hides_a_rollback` needed two old copies to serve beside an empty disk. It now empties that disk after the rollback, with the same assertions.

[Two old copies from one stop](two-old-copies.md) still confirm each other.
