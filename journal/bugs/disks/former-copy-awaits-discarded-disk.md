# A former copy waited for a discarded disk

The `disks8` tester, a model, found it while testing [the check of a copy beside an empty disk](empty-disk-confirms-old-copy.md). The script is `replication/former_copy_awaits_discarded_disk`.

**Symptom.** Node 1's directory was moved, and caught up. During a later outage of it, node 3 briefly ran on an empty directory. After the next election, the timelines
stayed unavailable with all nodes running, in 5 of 5 runs. That check had caused it.

**Cause.** The leader made the temporary disk a voter. A replacement raises no generation, so node 1 waited to meet that disk, which no longer existed.

**Fix.** A copy that has caught up asks every other voter, on its own disk, where its log ends. If its own log is at least as recent, and has no pending membership, then no later membership
had committed when the original stopped. It stores that for the timeline, and from then on needs to have met only each voter's node. `replica/copy_verification.rs` has the argument.

**Rejected.** Ending the check when the copy has caught up trusts [a deposed leader](copy-trusts-stale-replica.md). The order of registrations in the map proves nothing, since a disk can vote before it registers.

**Cost.** One request to each other voter per copied replica, for at most 256 replicas per tick, and one more node value with their ids. A disk that is replaced before that ends still blocks the copy.

**Tests.** `former_copy_needs_no_disk_that_became_a_voter_after_its_verification` in `crates/replication/tests/cluster/lost_witness.rs` fails without the fix. Its first version
passed with a broken fix, which only the script showed: the former copy led, and never added the temporary disk. `copy_of_a_verified_copy_is_unverified` and `deposed_leader_and_empty_disk_do_not_verify_a_copy` guard the limits.

**Superseded.** [One disk state](../../decisions/disks/disk-state.md) has since replaced these checks, and `vatline node accept-rollback` ends the outages.
