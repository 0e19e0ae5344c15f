# A hot object starved in an overload of other vats, and a burst caused recoveries

**Found by** bursts of the Furlong mix on real nodes, and by `burst_causes_no_recovery_and_its_backlog_ends_within_2_s`.

| Cause | Fix | Test |
|---|---|---|
| A leader gave one load to the commits of all its vats, and only the hot vat's limit had calls enough to shrink | Each limit gets the load of its own requests | `busiest_vat_gets_no_load_for_the_commits_of_other_vats` |
| A lock is held for a dozen steps, which one-vat calls made long | New turns have a shorter target while locks have a queue | `turns_have_a_shorter_target_for_a_second_after_a_lock_queue` |
| One recovery timeout covered both phases of a commit | The executor's proposal restarts it | `attempt_is_not_recovered_while_each_phase_ends_within_the_recovery_timeout` |
| A transaction that had waited for one limit prefetched from every leader, however full | A prefetch overdraws a limit only as far as a needed fetch | The burst test |

These come from the [unreleased work](../../decisions/testing/unreleased-work.md), whose `mixed-overload.md` has the options and the measurements. It also refused a query that would reserve a hot row
on an overloaded node. That was left out, because such a query then starves. So those measurements do not describe this code. There is no script.

**Cost.** If an executor fails after its proposal, the recovery starts later by the duration of the votes.
