# The state of the fixes after 0.4.0

Testers, which are models, had shown 212 bugs of 0.4.0 with a script each. The scripts of 202 now pass, three of them as the replacements in `reproductions/replaced/`; all ran once more on an optimized build of 1399420a. The other 10 are in `reproductions/open/`, where CI expects them to fail.
Further testers tried 0.4.0 and then each group of fixes, and left [leads](leads-after-0-4-0.md). They found 35 bugs before 945662b2, and 45 after it, of which 3 are open. Many were regressions of those fixes.
A passing script does not end its kind: [the known issues](../../../docs/known-issues.md#others) list what each fix leaves, mostly without a test.

## What the fixes cost

`bench furlong --scale 0.2 --rate 50000 --duration 12` on 9 nodes with 12 cores of an otherwise idle machine, without LTO. The commits alternated, and no run had a violation.
This measures all fixes together, below the capacity. The capacity was not measured, nor were the later fixes to permits.

| Runs 1, 2, 3 | 47dcc6f5 | acd84388 | An earlier sitting: 47dcc6f5 | 4a36c755 |
|---|---|---|---|---|
| Purchase p50, ms | 12.0, 11.9, 12.3 | 12.3, 12.0, 13.0 | 25.2, 14.4, 15.3 | 15.0, 13.3, 13.4 |
| Purchase p99, ms | 18.2, 17.6, 18.6 | 18.5, 17.8, 20.4 | 963, 23.6, 27.3 | 24.0, 20.5, 20.9 |
| Query p99, ms | 20.4, 20.4, 21.3 | 24.0, 23.3, 25.6 | 797, 26.4, 28.0 | 31.2, 26.0, 26.8 |
| CPU seconds of the whole run | 184, 183, 182 | 185, 182, 186 | 192, 196, 197 | 200, 191, 194 |

The run of 963 ms followed the builds, and its delay is not traced. A query of a hot row takes 2 more trips. [600 nodes](../performance/where-the-time-goes.md) ran 945662b2.
`accept-rollback` with 4,000 idle vats took a tester 17 to 29 s on a loaded machine, and 0.9 s with 0.4.0.

## Open scripts

| Script | State |
|---|---|
| `default_backup_yields_live_root_token`, `compiled_package_exposes_private_method`, `query_without_list_tries_pin` | Not begun. Each changes a default on which other scripts rely |
| `zone_loss_stops_vats_of_chart` | The chart refuses more pods than zones instead of spreading them. The script does not read the chart, and cannot pass |
| `repeat_after_acknowledgement_reads_undefined` | By reasoning only: the root cannot tell a deleted result from an unstored `undefined`. Marking each outcome would split the runs of a session for ever. Answering "expired" would be wrong for the repeated calls of existing clients. It needs a new kind of call |
| `shard_count_change_exhausts_memory` | The gateway's routes and the block cache remain |
| `accept_rollback_activates_all_idle_vats` | It passed its last three runs, in 38 to 115 s. By reading, the delay of deactivations makes 35 s the minimum |
| `quiet_vat_refused_for_neighbor_permits` | It passed three times after its fix. On the optimized build, 1 of 5 runs had a refusal, of 1 call in 139. That is not traced |
| `restarts_with_full_spool_exceed_memory` | Not attempted. The plan is to give no allowance and no reserve once the unfinished checkpoints exceed twice their limit |
| `messages_of_migration_refuse_senders` | A rule that admits the messages of an upgrade was written, and has never run |
| `hot_object_stays_slow_with_short_timeouts` | [One cause](../../bugs/streams/repeat-loses-its-locks.md) is fixed. It then passed once and failed twice, once on an optimized build |
| `relayed_check_still_oversells` | The result passes through a variable. [A wider rule](../../bugs/concurrency/job-rule-aborts-correct-programs.md) aborted correct programs |
| `search_fails_on_idle_vats_with_slow_disks` | Not attempted |

## Fixed only in part

| Bug | What remains |
|---|---|
| Two histories after a rollback of 0.4.0 | They are detected only after `upgrade finalize`. One upgrade of such a cluster lost 141 of 2,166 calls that 0.4.0 had acknowledged after its rollback. That is not traced |
| Entry copies | Three patterns commit without a change, and 0.4.0 aborted one of them. Their values equal those of correct programs |
| Vats founded again | The loss of all founders' volumes within a permit's 24 hours |
| Earlier code after a deploy | For an unreachable leader it relies on a lease, so `guarantees.md` has that exception to "no safety property depends on clocks" |
| The record's `clock` | It needs calls to be further apart than their clocks differ. No commit wait was built or measured |
| Point-in-time recovery | Later calls within one `upload_interval` of a leader's failure |
| Secrets | The record shows the numbered ids of the client libraries |
| Hot purchases | The backlogs after faults and bursts, and the collapse of wide payments, were not attempted |
| The manual | CI runs or checks the tutorial and two examples, not every example |
| A salvage of earlier code with later timers | Its script no longer reaches its trigger, which is no pass |

## Checks that are still to do

- No tester has tried the fixes to permits, stalled handlers and backfills, nor the second fixes to races, tasks, deploy checks, recoveries and diverged replicas.
- On that build, 41 of the 42 fixed finds passed once more. `shard_change_beside_diverged_replica_loses_leaders` did not reach its trigger.
- Several tests [remain weaker](changed-tests.md) than in 0.4.0. Two simulator tests have no spare seed.
- `vatline-simulator --effects --seed 300015` once left a call unanswered, on a build near d2449659. Seeds 770063940 of 47dcc6f5 and 57010674 of d97d768 are not traced.
- `memory::large_messages_of_many_vats_for_one_are_all_handled` failed once at a load average of 80, and its message was not kept.
- The seeded bugs all apply, but were not run. The simulator's programs guess no rows.
- Several reports, node values, and fields of bundles, manifests and secrets are written at any cluster version. 0.4.0 ignored those that a downgrade has met; the node values of stops and refutations have met none.
