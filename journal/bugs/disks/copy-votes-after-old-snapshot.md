# An old copy of a disk voted without the voters that had joined later

The `management4` tester, a model, found it, because a new test of [a former copy](former-copy-refuses-new-vat.md) passed without its fix.
The scripts are `replication/copy_votes_after_old_snapshot` and `replication/copy_votes_in_grown_timeline`.

**Symptom.** A node committed with only voters that had joined after its data directory was copied. It returned on the copy while those were down.
It elected a leader with the earlier voters, and an acknowledged commit was lost.

**Cause.** A copy waits for all voters, because the leader of such a commit would refute it. But it took them from an old membership: that of its own replica, or
that of a snapshot, which ends at the sender's last checkpoint.

**Fix.** A vote request and a snapshot's header list the voters in the sender's log, applied or not. A copy must have met them all

- to install a voter that it lacks, and
- to vote before it has caught up with a leader, or while its own membership does not list it as a voter.

The first commit that a candidate lacks was made by a leader among the voters in its log. If that commit needed the original, that leader refutes the copy.

**Rejected.** Listing the voters in the answers of the survey is weaker: the copy asks only its old members, which can be as stale as it is.

These checks [ended too early](copy-trusts-stale-replica.md).

**Cost.** The peer protocol changed: about 4 bytes in each vote request and snapshot. A copy withholds its vote in more cases, all within the documented limit. The commit path is unchanged.

**Tests.** In `crates/replication/tests/cluster/disks.rs`:

| Test | Fails without the check of |
|---|---|
| `copied_replica_waits_for_voters_that_joined_after_it_was_copied` | The vote |
| `copy_waits_for_later_voters_also_if_its_snapshot_names_it_as_a_voter` | The snapshot |
| `copy_without_a_replica_waits_for_voters_that_its_snapshot_predates` | Both. It passed before the fix, when a copy started no handshake with a snapshot's voters |
