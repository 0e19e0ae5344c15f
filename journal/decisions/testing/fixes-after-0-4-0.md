# The state of the fixes after 0.4.0

Testers, which are models, had shown 212 bugs of 0.4.0 with a script each. The scripts of 208 have passed, four of them as the replacements in `reproductions/replaced/`. All of them last ran together on 1399420a, when 202 passed; a sample of 109 ran after the defaults changed.
Further testers tried 0.4.0 and then each group of fixes, and left [leads](leads-after-0-4-0.md). They found 35 bugs before 945662b2, 45 up to 6d5aa8e8, and 39 since. Nine of those are open. About half were regressions of the fixes.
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
`accept-rollback` with 4,000 idle vats takes 2.2 s, and took 0.9 s with 0.4.0.

Two further sittings measured the later fixes in the same way. The first kept no latencies. In the second, the host withheld a part of the cores, so its latencies are about twice the above and vary widely.

| Runs 1, 2, 3 | 47dcc6f5 | a5357fdd | 47dcc6f5, on a busy host | 214f93b2 |
|---|---|---|---|---|
| Protocol threads, µs for each transaction | 123, 125, 129 | 131, 133, 133 | | |
| Logged bytes for each transaction | 1,765, 1,788, 1,787 | 2,035, 2,039, 2,036 | 1,679, 1,730, 1,734 | 1,975, 1,979, 2,004 |
| CPU seconds of the whole run | 188, 187, 194 | 193, 199, 196 | 197, 190, 185 | 194, 194, 196 |
| Elections | 515, 267, 305 | 923, 983, 711 | 556, 472, 272 | 390, 1,000, 743 |
| Purchase p50, ms | | | 72.8, 28.2, 26.6 | 35.4, 34.7, 24.0 |
| Purchase p99, ms | | | 1,154, 58.4, 51.3 | 87.8, 67.3, 60.3 |

The log has grown by 14%, probably because [results of `undefined` are stored](../../bugs/clients/repeat-after-acknowledgement.md). The cluster also ends with up to 150 more timelines, which are spares.

The elections are transfers by which busy nodes spread their load: `elections_total` includes them. Spares are elected during the setup, before the measurement. In five runs each of 0.4.0 and 8a25e218 on 4 cores,
`campaigns_total` and `suspicions_total` did not change during the measurement, and `leadership_transfers_total` grew with the elections. One ran on 9 nodes at 3,000 a second, and four on 3 nodes at 17,000.
The latter had 50 to 205 elections with 0.4.0 and 140 to 181 since, so the factor of two did not recur; the 12 cores of the table were not repeated. The rules for shedding are unchanged.
The busiest node that shed reported 42,000 to 60,000 row writes a second with 0.4.0, and 68,000 to 78,000 since. From 60,000 on a node sheds every 4 s instead of every 60 s, which probably explains the table.

## Open scripts

| Script | State |
|---|---|
| `check_through_two_packages_oversells` | Not attempted: each further relay that the check followed has aborted correct programs |
| `spread_of_earlier_copy_loses_change` | The form with an array remains. Detecting it would abort the correct `set(key, [...first, last.pop()])` |
| `raised_condition_repeats_step`, `step_in_override_is_unchecked` | Not attempted, apart from the refusal's text, which now says to delete the finished steps |
| `subclass_overrides_private_method_of_queue` | Not attempted. It is a regression of deploying the classes of 0.4.0 before the finalization |
| `deploy_removes_reply_of_earlier_task` | Not attempted. The planner could give a queue's class a conversion that lists the changed reply methods, and the dry run would check the entries without `reservationTimer` |
| `until_has_later_calls_after_leader_failure` | Not attempted. It needs commit times in the log's entries |
| `timer_fires_early_after_correction_on_two_nodes` | Not attempted. Two clocks that have always differed do not show which is right |
| `shard_count_change_exhausts_memory` | The gateway's routes and the block cache remain. By reading, the library's cache can be neither resized nor cleared, and boxing the routes' search state would save only 9 MiB |
| `accept_rollback_activates_all_idle_vats` | Reinstated vats become idle sooner. The script, with 120,000 vats, has not run since |
| `messages_of_migration_refuse_senders` | Not attempted. One upgrade can exceed the limit by itself, so the backfill's messages must not take the credit of calls, must wait for half of the limit, and need a credit of their own |
| `quiet_vat_refused_for_neighbor_permits` | One call of about 80 was refused in 1 of 3 runs. That is not traced |
| `hot_object_stays_slow_with_short_timeouts` | [Two causes](../../bugs/streams/repeat-loses-its-locks.md) are fixed. On a busy machine it then passed, failed and missed its trigger once each |

## Fixed only in part

| Bug | What remains |
|---|---|
| Two histories after a rollback of 0.4.0 | [The loss at the upgrade](../../bugs/replication/later-member-overwrites-commits.md) is fixed, but for three states. Release 0.4.0 itself loses those calls at a restart |
| Entry copies and concurrent jobs | Some mistakes equal correct programs. Two correct programs of 0.4.0 now abort: a fallback after a refused update, and a value that uses a change of another copy |
| Vats founded again | The loss of all founders' volumes within a permit's 24 hours |
| Earlier code after a deploy | For an unreachable leader it relies on a lease, so `guarantees.md` has that exception to "no safety property depends on clocks" |
| The record's `clock` | It needs calls to be further apart than their clocks differ. No commit wait was built or measured |
| Secrets | The record shows the numbered ids of the client libraries |
| Hot purchases | [Wide payments](../../bugs/admission/wide-payments-collapse.md) are fixed in the simulator, by a change of routing instead of permits; no real cluster has run them. The backlog after a fault is smaller, and `strict_fault_tests` still fails |
| Upgrades in streams | A `migrate` that uses another vat probably still slows a hot object that selects its objects |
| The chart | It refuses more pods than zones instead of spreading them |
| The manual | Each example is checked or listed as exempt. `cargo`, Helm, the simulator and `vatline-faults` are exempt |
| A salvage of earlier code with later timers | Its script no longer reaches its trigger, which is no pass |

## Checks that are still to do

- No tester has tried the fixes to upgrades in streams, slow elections, the full spool, foreign removals, or the second fixes to races, entry copies and derived types.
- These tests were not seen failing: the built-in classes before the finalization, the confirmation of a queue's type, the record's search on slow disks, the undone drain alone, two commands for query lists, the repeated rollback, the symbolic link, and the query that starts no transaction.
- The 31 seeded bugs were caught by one binary with a switch for each. The script `mutations/run` itself has not run.
- About 3,000 fresh seeds have run, and not 100,000. `scripts/demo.sh` passed with a prebuilt binary, without its own build.
- `handlers_starve_sending_calls` and `inbox_backlog_exhausts_memory`, which are scripts of earlier releases, failed on a busy machine, also with 6d5aa8e8. They need a run on an idle one.
- On saturated or withheld cores, five fault tests of CI failed their checks of availability or liveness, and none of safety. Their clusters refused half of the calls as `overloaded`. No earlier commit ran beside them.
- `memory::a_query_over_many_vats_is_served_gradually` and `large_messages_of_many_vats_for_one_are_all_handled` each failed once at a load average of 80 or more, and their messages were not kept.
- The Node.js test "a follower does not continue its backlog after a rollback" failed in one of two concurrent runs on saturated cores. It got `record_expired` for the turns 1002 to 1069, instead of `invalid_request`. That gap is not traced.
- A dropped design for slow elections left one call unanswered for 128 s in `stream_keeps_its_mirror_on_slow_disks`. That may be a latent bug.
- Several reports, node values, and fields of bundles, manifests and secrets are written at any cluster version. A real downgrade after a rollback passed with 506da43f.
