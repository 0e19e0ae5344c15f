# Review of the changed and new tests, from 03984144 to 95a314f0

A model that wrote none of the changes read the diff of the existing tests, the checkers, the fault injectors and the simulator, and each new test on real processes
or in Chromium. Unit tests inside source files were searched for removed assertions only. The [earlier reviews](changed-tests.md) have the rule: a fault test
is replaced only by one as strict.

## What was weaker

| Test | Change | Result |
|---|---|---|
| `nothing_is_refused_below_the_capacity_with_syncs_of_*` | Clients retried, which hid every refusal but `overloaded` | Restored, and both pass. The new test with 70 ms round trips keeps its retries |
| `a_run_stays_in_the_spool_if_the_archive_has_another_history` | The run got another history id, since uploads now compare digests only after an accepted rollback | The original fails, so 0.3.0 detected more. It is an expected failure and a known issue |
| `known_issue_failed_relay_is_replaced_...` | It accepted a miss of any limit. With permits, a call takes 1.548 s and misses the earlier limit of 1.5 s | It names that limit. A new test bounds these calls at 2 s and verifies the histories that the panic skips. The regression is open |
| The check `backups`, for a recovery near a fault | It excused each call that began before the cut and never committed, also one that was aborted or refused long before | That accepts a wrong commit. The exemption hides a real defect: a recovery can commit an attempt that the source later aborted. It must go with that defect. The check of plain backups is unchanged |

## What was accepted

| Change | Reason |
|---|---|
| Five expected failures of `overload.rs` and `script` are ordinary tests | Their limits are the same or stricter |
| The expected failure for queries behind longer locks is split | Its original assertion remains, and the history is now verified |
| The rollback harnesses plan an acceptance first | No assertion changed |
| `record --id` without a leader fails, and a stack needs the operator's credential | These are intended changes of the product, and the tests assert the new behaviour |
| The tests of protocol 1, of `window.rs` and of `is_connection_open` are deleted | Their subjects are deleted |
| `draw_settings` draws more values | Every seed has another scenario. The seed counts and the checks are the same |
| The fault tests have watchers and task workers | They add load and checks |

Two losses of coverage remain. The [220 deleted scripts](one-reproduction-harness.md) were not compared one by one with the tests that replace them, and
`slow_queries_throttle_quick_queries` was deleted after one pass, without an exact port.

## Races

The new tests ran on four cores of a busy machine.

| Tests | Runs | Failures |
|---|---|---|
| 17 new or changed tests of `end_to_end` | 4 each | 0 |
| `an_archive_that_has_outlived_a_rollback_serves_no_discarded_turn`, before 54883293 | 4 | 3 |
| The same, after it | 52 | 0 |
| The two tests of `archive/recovery.rs` | 5 each | 0 |
| `browser.test.ts` and `tasks.test.ts` of the package | 5 | 0 |
| The console | 5 | 0 |

The archive test had two races. Twice the node had uploaded entries after the deleted spool, so the archive rightly reported a gap; 54883293 accepts that.
Once the node still served the replacement turn, a right answer, where the test expected 410. Probably the restart had recovered a turn whose expiry was not
yet durable; that was not confirmed. The test now repeats the step until the turn is gone, and fails on any other turn.

CI found a race in an older test: `a_follower_of_many_vats_detects_a_rollback_...` drained a node while the accepted disks were still catching up.
It now repeats the drain after that refusal only, as the message advises.

The three new tests of `faults.rs` ran once, and passed.

## A bug that a new test found

A pause of 100 ms between conflicts reset a row's counts per second together with its hot state, so `status` and the console understated the rate
of a row that was not hot.
