# The state of the fixes after 0.4.0

Testers, which are models, had shown 212 bugs of 0.4.0 with a script each. The scripts of 108 now pass: 106 also ran once on an optimized build of the code of 1723588b, and two are the replacements in `reproductions/replaced/`. The other 104 are in `reproductions/open/`, where CI expects them to fail.
Further testers tried 0.4.0 and then each group of fixes, and left [leads](leads-after-0-4-0.md). Nearly half of what they found were regressions of those fixes.

## What the fixes cost

`bench furlong --scale 0.2 --rate 50000 --duration 12` on 9 nodes with 12 cores of an otherwise idle machine, without LTO. The commits alternated, and no run had a violation.
This measures all fixes together, below the capacity. The capacity was not measured.

| Runs 1, 2, 3 | 47dcc6f5 | 4a36c755 |
|---|---|---|
| Purchase p50, ms | 25.2, 14.4, 15.3 | 15.0, 13.3, 13.4 |
| Purchase p99, ms | 963, 23.6, 27.3 | 24.0, 20.5, 20.9 |
| Query p99, ms | 797, 26.4, 28.0 | 31.2, 26.0, 26.8 |
| CPU seconds of the whole run | 192, 196, 197 | 200, 191, 194 |

The first run of 47dcc6f5 followed the builds, and its delay is not traced. In the simulator, a query of a hot row takes 2 more trips.

## Fixed only in part

| Bug | What remains |
|---|---|
| Entry copies | Three patterns commit without a change, and 0.4.0 aborted one of them. Their values equal those of correct programs |
| Two histories after a rollback | Replicas that already disagree are not detected. That needs a digest in a peer message, so it should precede other work |
| Vats founded again | The loss of all founders' volumes within a permit's 24 hours |
| Earlier code after a deploy; domains during moves; idle vats with stalled work | These need `upgrade finalize` |
| The chart's zones | It refuses more pods than zones instead of spreading them. Its script does not read the chart, and cannot pass |
| The recovery's checker | It allows no missing call, but later calls for up to 1 s, and longer beside a node's failure |
| Secrets | The record shows numbered ids, and no test searches a fault run's output for every secret |
| `open/replication/accept_rollback_activates_all_idle_vats` | It passed three times after its fix, and failed in that last run. The memory stayed at 152 of 256 MiB, but the command had not ended after 60 s, and some calls failed meanwhile. That is not traced |
| Hot purchases | The backlogs after faults and bursts were not attempted |
| `open/clients/replaced_token_gets_later_error_data` | It passed once, probably by the fix of watches. It has no test of its own, so it stays listed |
| A salvage of earlier code with later timers | Its script no longer reaches its trigger, which is no pass |

## Checks that are still to do

- Testers have not tried the second fixes to imports, the archive, rollbacks, watches, the search for the record's end, the age of repeats, and the chart.
- Several tests [remain weaker](changed-tests.md) than in 0.4.0. `calls_that_wait_for_a_lost_timeline_…` has no spare seed.
- `vatline-simulator --effects --seed 300015` once left a call unanswered, on a build near d2449659. Seeds 770063940 of 47dcc6f5 and 57010674 of d97d768 are not traced.
- `memory::large_messages_of_many_vats_for_one_are_all_handled` failed once at a load average of 80, and its message was not kept.
- The timing of the first test of tasks, of two tests of benchmarks and of the interrupted dry run is unchanged. None of them failed.
- The seeded bugs all apply, but were not run. There are no stored fixtures of 0.4.0 yet.
- Two kinds of archive report and two node values are written at any cluster version. 0.4.0 ignored them in the downgrades and the recovery that were tried.
- Nothing was measured on 600 nodes.
