# An old copy of a disk ended its checks on the evidence of a stale replica

The `management4` tester, a model, found the first case by reading [its fix](copy-votes-after-old-snapshot.md). The `voters4` fixer, a model, reproduced it, and found the second.
The script of the first is `replication/copy_votes_after_stale_replica`.

**Symptom.** A copy helped to elect a leader that lacked the commits of its original, while the voters that had seen the original were down. Before that, it had

1. installed the snapshot of a stale replica, or
2. caught up with a paused leader, which the others of five voters had deposed without the original.

**Cause.** Either ended the checks of candidates and [leaders](copy-follows-deposed-leader.md). The copy had met all voters of that sender, but the original had committed with later ones.

**Fix.** A member that the original may have hosted checks every candidate and every leader, and its own campaigns. Only an applied membership whose generation began after the copy started
ends that, because a log with that entry has every commit of the original. It can be the copy's own, or that of the candidate or leader, which the copy requests.

**Rejected.** Treating an installed replica as a copied one until it has caught up leaves the second case. Checking without an end would make a former copy wait for any voter that
joined while it was down, for the life of its disk.

**Cost.** In a timeline that has not moved since the copy started, the copy waits for a voter that it has not met since. It needs two more round trips to follow a leader whose vote request
it did not get. The peer protocol and the stored formats are unchanged, and other nodes still test one flag per message.

**Tests.** In `crates/replication/tests/cluster/stale_source.rs`, `copy_checks_a_candidate_after_a_snapshot_from_a_stale_replica` and `copy_checks_a_candidate_after_catching_up_with_a_deposed_leader`
fail without the fix. `former_copy_needs_no_voter_that_a_later_move_has_added` covers the end of the checks. No test isolates the check of the copy's own campaign.
