# The state of the fixes after 0.4.0

Testers, which are models, had shown 212 bugs of 0.4.0 with a script each. [Another entry](defects-of-0-4-0.md) lists their 51 kinds. On 991794c7 all of those scripts pass, three of them as the replacements in `reproductions/replaced/`.
Further testers tried 0.4.0 and then each group of fixes, and left [leads](leads-after-0-4-0.md). They found 35 bugs before 945662b2, 45 up to 6d5aa8e8, 39 up to 8a25e218, and 39 since. About half were regressions of the fixes.
That rate has not fallen, so more bugs remain than [the known issues](../../../docs/known-issues.md) list. Recoveries to a time, rollbacks, the checks of `migrate` and upgrades in streams gave the most.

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

The last sitting was on an idle machine. 0df2cd83 differs from the final code by a revert in streams, and by changes to recoveries.

| Runs 1, 2, 3 | 47dcc6f5 | 0df2cd83 |
|---|---|---|
| Purchase p50, ms | 14.3, 12.1, 12.2 | 14.0, 13.3, 14.6 |
| Purchase p99, ms | 766, 19.6, 19.3 | 25.1, 25.6, 26.9 |
| Query p99, ms | 635, 21.4, 21.2 | 29.0, 28.5, 33.1 |
| Logged bytes for each transaction | 1,765, 1,795, 1,795 | 2,043, 2,047, 2,045 |
| CPU seconds of the whole run | 179, 182, 186 | 192, 188, 194 |
| Elections | 434, 287, 339 | 858, 807, 1,058 |

The first run again followed the builds. Apart from it, the purchase p99 has risen by about a third. Which fix causes that is not traced.

## Open scripts

Those of `reproductions/known-issues.txt` that are not [limits of any protocol](remaining-exceptions.md), all in `open/recent/`:

| Script | Has 0.4.0 it? | What was tried |
|---|---|---|
| `until_has_calls_from_after_outage` | No | [Four rules on paper](../../bugs/backup/until-has-later-calls-after-outage.md), each of which could omit a call or would not help. Its cause fixed a missing call, which was worse |
| `raised_condition_repeats_step_in_other_forms` | Yes | No single rule avoids false refusals |
| `new_step_with_same_write_back_is_refused` | No | Nothing. It is a false refusal of that check, with a confirmation as its remedy |
| `mixed_cluster_deploy_removes_reply` | Yes | Nothing: a leader of 0.4.0 ignores the check |
| `rollback_of_drain_fails_after_credential_rotation` | No | The error now names a manual remedy |
| `second_damaged_object_makes_named_time_fail` | Not run | Nothing: each refusal would have to replay the archive |
| `hot_object_collapses_when_call_skips_sold_items` | Without a deploy | [A fix](../../bugs/deploys/prediction-searches-behind-its-stream.md) exceeded the memory budget, and was reverted |
| `hot_object_stays_slow_with_short_timeouts` | No | [Two causes](../../bugs/streams/repeat-loses-its-locks.md) are fixed, and the rest is not traced |
| `healed_follower_counts_as_lost` | Yes | Nothing: the final record found it |
| `timer_fires_early_after_correction_on_two_nodes` | Not run | [A rule](../../bugs/replication/timer-early-after-correction-of-two-clocks.md) that passes it delays correct timers |

Three further scripts pass only because the changelog now lists their change: `shared_argument_joins_two_fields`, `stored_property_hides_new_getter` and `write_with_removed_property_aborts`.

## Fixed only in part

| Bug | What remains |
|---|---|
| Two histories after a rollback of 0.4.0 | [The loss at the upgrade](../../bugs/replication/later-member-overwrites-commits.md) is fixed, but for three states. Release 0.4.0 itself loses those calls at a restart |
| Entry copies and concurrent jobs | Some mistakes equal correct programs. Two correct programs of 0.4.0 now abort: a fallback after a refused update, and a value that uses a change of another copy |
| Vats founded again | The loss of all founders' volumes within a permit's 24 hours |
| Earlier code after a deploy | For an unreachable leader it relies on a lease, so `guarantees.md` has that exception to "no safety property depends on clocks" |
| The record's `clock` | It needs calls to be further apart than their clocks differ. No commit wait was built or measured |
| Secrets | The record shows the numbered ids of the client libraries |
| Hot purchases | [Wide payments](../../bugs/admission/wide-payments-collapse.md) are fixed, by a change of routing instead of permits. The backlog after a fault is smaller, and `strict_fault_tests` still fails in some runs |
| Upgrades in streams | A `migrate` that uses another vat still slows a hot object that selects its objects |
| The chart | It refuses more pods than zones instead of spreading them |
| The manual | Each example is checked or listed as exempt. `cargo`, Helm, the simulator and `vatline-faults` are exempt |
| A salvage of earlier code with later timers | Its script no longer reaches its trigger, which is no pass |

## Final checks

No source of the product has changed since 991794c7, which these used unless a row names another commit. They shared 32 cores.

| Check | Result |
|---|---|
| A tester's record of clients | 110 of 114 runs passed, with 681,658 calls, 991 kills, stops and pauses, and 504 cuts, of which 501 dropped packets. None had a lost commit, a partial transaction, a wrong read or a crash. One had later calls in a recovery, and three had false `timeline_unavailable`. [Its notes](leads-after-0-4-0.md#the-final-record) list the promises that it did not check |
| 100,000 seeds from 950000000 | No failure |
| 3,000 seeds each with `--shards`, `--domains`, `--live-queries` and `--two-old-copies`, and 1,000 with `--migrations` | No failure |
| 1,000 seeds from 960000000 with `--effects` | **Four failed `Progress`.** Seeds 34, 817 and 906 of those pass with a further wait of 60 s, in which their jobs deliver messages. In seed 375, with an outbox of a few messages, deliveries stop for good. The same four fail on 8a25e218 |
| The testers' 399 scripts, without those of `scale/` | 383 pass. 12 are listed as obsolete, 3 have replacements, and `volume_group_change_stops_majority` is a known issue. Their variants did not run |
| The six of `scale/` | Five pass, on an idle machine. `overload_starves_hot_object` is a known issue: in its overload, 3.8 and 7.7% of the hot purchases were served, and about half of the other calls. 0.4.0 served 3.4% |
| The 175 scripts of `reproductions/` | 159 pass, and 13 are known issues. The replacement of `job_skips_vat_when_spare_returns` [lacked a finalization](../../bugs/runtime/job-skips-vats-after-spare-returns.md). With one it passed 3 of 3. `query_shows_later_turn_without_earlier` missed its trigger, and passed in a rerun. `salvage_of_older_code_blocks_timers` has no trigger |
| `upgrade_load.py` from 0.1.0 to 0.4.0, and `rolling_upgrade_load.py` | No problem, with about 30,000 calls for each release |
| The README's two commands in a fresh clone | Both passed, `scripts/test.sh` within `.ci/run`, which took 23 minutes |
| `mutations/run`, on 8a25e218 | All 31 seeded bugs are caught |
| [A review of the changed tests](changed-tests.md) | Four are weaker, above all the one for a backlog of queries |

The testers' scripts ran through `reproductions/query_lists.py`, which adds the lists of queries. Two also needed `--include-cluster-key`, because their harness passes the key of another cluster.

## What was not checked

- No tester has tried 52f7d549 (uploads), 9a23ffaf (versions of secrets), 582318fd and 6b372e3b (recoveries), the unused credit of a backfill, or the clients' last two corrections, apart from the final record.
- These tests were not seen failing: the built-in classes before the finalization, the confirmation of a queue's type, the record's search on slow disks, the undone drain alone, two commands for query lists, the repeated rollback, the symbolic link, and the query that starts no transaction.
- Only scripts cover the time of a large transaction's entry, the bytes of a sequencer's upgrades, and `accept-rollback` with very many idle vats.
- 20 rows of the known issues have no test.
- `memory::a_query_over_many_vats_is_served_gradually` and `large_messages_of_many_vats_for_one_are_all_handled` each failed once at a load average of 80 or more, and their messages were not kept.
- `inbox_backlog_exhausts_memory` peaked at 517 MiB of 512 in one run, and at 505 in the final one.
- A dropped design for slow elections left one call unanswered for 128 s in `stream_keeps_its_mirror_on_slow_disks`. That may be a latent bug.
- One run with clock steps of 60 s logged "abandoning a thread whose execution ignores its CPU limit". That is not traced.
- Several reports, node values, and fields of bundles, manifests and secrets are written at any cluster version. The rolling upgrade's way back passes with them.
