# Accepted copies elected each other beside a later replica, or got no leader

**Finder:** independent testers, which are models. **Scripts:** `open/replication/accept_rollback_ignores_latest_replica`, `open/leads/commit_after_accepted_rollback_is_lost` and
`open/upgrade/accepted_rollback_leaves_vats_leaderless`.

**Symptom.** Two nodes returned to copies from before the third was replaced. After `node accept-rollback`, thousands of vats had lost commits that the new node had. Hundreds had two histories,
so restarts and backups lost later commits too. With copies from before their own disks were replaced, the command changed all disks, and no timeline got a leader.

**Cause.** A reinstated replica compared its log only with the voters of its own, old membership. The command knew neither positions nor memberships.

**Fix.** Each disk describes the end and the membership of every log, and `RollbackPlan` decides before any disk changes:

- The latest log of a timeline is the greatest among the voters of the highest committed membership. A learner can be ahead of all voters after an ordinary power loss, and could never win.
- Each untrusted node with a lesser log, or with none, stores that end. It supports no lesser log, and does not found the timeline. Old memberships thus elect nobody, and need no removal of their own.
- The command refuses if that log could not win: its membership has no majority on the accepted disks, or a tombstone proves a later one.
- It also asks the client's seeds for their maps, because the copies' map lacks a node that was added later.

**Rejected.** Letting the latest replica replace the outdated members by force. A salvage already does that, and lists what it may break.

**Cost.** One waiting timeline that cannot get a leader now blocks the command for all others. The bounds are a new node value, which 0.4.0 ignores. The command and the nodes must be of one release.

**Tests.** `rollback_plan.rs` in the tests of `replication`. Its seeded test returns five nodes to copies from random times, and requires a leader with the latest log exactly if the plan predicts one.
It passed 1,200 seeds, and fails if the bound is ignored. `acceptance_of_current_copies_loses_nothing_after_random_faults` now also requires that no lossless move is refused.
`copies_of_replaced_disks_are_refused_before_any_disk_changes` runs the command and its remedy.
