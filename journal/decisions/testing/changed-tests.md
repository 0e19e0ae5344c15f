# Tests that changed with the fixes since 08092b6

Testers, which are models and had written none of the changes, compared each changed test with its original. These were weaker.

| Test | Change | Now |
|---|---|---|
| `failed_relay_is_replaced` | The client's timeout fell by up to 500 ms, and the limit by only 100 ms | The original timeout and limits are back. The simulated client now avoids a node that has timed out until it would answer a ping, as the real one does |
| `hot_object_of_a_small_cluster_outlives_any_majority_of_the_directory` | Its case of 6 nodes became an expected failure that matched almost any message | [Fixed](../../bugs/streams/hot-object-blocks-without-directory.md), and the case passes again |
| `one_failed_mirror_costs_no_timeout_and_all_of_them_less_than_a_second` | The mirror is one timeline. The limit of 50 ms applies to its followers, and that of 1 s to its leader | Kept: it is a cost of the durable mirror, like the higher limits of hot calls in `costs.rs` |
| `mirror_that_returns_after_a_long_partition_does_not_revive_an_aborted_batch` | A closure now has everything that the mirror has, so only a participant is absent | Renamed, with the same assertions and one more |
| The scenario of a reverted cut | It accepted no answer in place of `Reverted` | That is accepted only if the leader of the participant `A` was killed. The root is `B` |
| `costs.rs` | A query may take 10 trips instead of 6, and a hot one 15 instead of 9 | Kept: it is the cost of ordering queries without clocks |
| The `availability` check | It excuses `overloaded` for an HTTP request that spans the end of an outage | Kept in CI. [`strict availability`](fault-tests.md#strict-forms) lacks that excuse |
| `rolled_back_code_cannot_leave_a_derived_field_stale` | It lost the refusal of writes with that mechanism, which admitted three stale values | Those are [fixed](../../bugs/deploys/stale-field-after-rollback.md), with tests |

The console's test `lost nodes and timelines are reported` expected turns from the last running node of three. Such a node now
[serves no record](../../bugs/secrets/node-with-outdated-secrets.md) for a credential alone, so the test expects that reason and no turn. A tester found it as strict for the new
behavior. It no longer shows turns from a replica whose timeline lacks a majority, which a test of the CLI does.

The script `applications/k7_race_detector_misses` required a sequential result or an abort for a race on a local variable, and for the order of two concurrent
`push` calls. Both are [documented as the program's own](../../bugs/concurrency/race-detector-misses.md), so it now requires exactly the result of Node.js, and no abort.
A tester found both weaker. The first is kept, since local variables were never promised a check. The second concerns persistent state, so its original assertion is back in
`applications/reordered_updates_keep_execution_order`, and since [its fix](../../bugs/concurrency/reordered-writes.md) also in the script itself.

That fix commits the sequential result where six cases of `crates/script/tests/engine/races.rs` expected something else. Three buyers that empty an array or a `Map` had no
other effect, so each now also adds to a `Counter`, and must still abort. `left > 9 ? 0 : 90` had to abort under `Promise.all`, and must now give the sequential result in
every schedule. Two cases asserted the bug, 21 and 120: with a call before their update they must give 12 and 210, and without one `reordered_writes.rs` requires an abort.
The `breakapps3` tester found all six as strict, and the script stricter: each still forbids every result but the sequential one.

The first deploy over code of an earlier release [needs the unchanged source](../../bugs/deploys/first-deploy-after-upgrade.md). The tests that deploy another one, in `earlier_histories.rs`,
`stored_types.rs`, `upgrades.rs` and `compatibility.rs`, now use `--accept-changed-source`, and keep all their assertions. The `breakapps3` tester found them as strict.

The [parity block](../../bugs/disks/zeroed-log-sector.md) made each log frame 4 KiB longer. In `crates/storage/tests`, the tests of an invalid last frame now
damage its parity too, and the idle phase of `steady_load_needs_no_new_space_and_an_idle_log_shrinks` writes 3 frames of 8 KiB instead of 5 of 4 KiB.
The test of bit damage no longer excuses the last frame. `limit_on_uncheckpointed_bytes_includes_the_running_checkpoint` still allows an excess
of two minimal frames, which are now 16 KiB instead of 8. The `break-storage` tester compared these, and the replication tests of 3046821, d1f6027
and f051a6b: they are as strict. The idle phase writes more bytes against the same limit, damage to one block has a stricter test of its own, and the larger excess is the
cost of the parity. The scripts that f051a6b deleted were unchanged copies.

`the_parameters_of_a_message_keep_their_order` expected a refusal although no message was pending. The refusal now
[depends on the messages](../../bugs/deploys/pending-message-misread.md), and `pending_messages.rs` has its cases with one. `format_2_is_stable` became
`format_2_decodes`, and format 3 has the test of the encoding. The programs of `accepted_deploys_give_the_values_of_the_model` have further members.
A tester found them as strict: the exchange of parameters is still refused with a message, and the model keeps its 256 cases.

`an_object_of_an_undone_call_denotes_no_other_object` expected an abort when a listener of an undone call ran. The listener's registration is
[now undone](../../bugs/runtime/state-outlasts-call.md), so the test requires that both accounts keep their totals. A tester found it as strict.
The abort remains in the code, and no longer has a test.

`a_migration_can_be_removed_once_no_object_needs_it` expects the same refusal with [its new wording](../../bugs/deploys/idle-object-skips-step.md). The fixture of the
unreleased bundle format 3 was generated again, with the added fields. A tester found both as strict.

`a_rollback_that_cannot_read_migrated_objects_must_convert_them_back` and two cases of `an_idle_object_can_take_a_shorter_path` deployed a rollback that is
[now refused as ambiguous](../../bugs/deploys/replaced-step-taken-for-rollback.md). They apply the remedy and expect the same values. The fixture of format 3 has two more fields.
A reviewer found that a search that does not wait at all would have passed, so the failure is now accepted only after a wait.

`a_bulk_load_of_small_rows_is_slowed` failed on a saturated machine while it committed one call a second: its harness gave each client 60 s to be admitted, which
timed the whole load. The waits of `memory.rs` now fail after 60 s without any commit. The loads, results and memory limits are unchanged.
A tester found it weaker only in that one client may now wait until the others have finished, and kept it.
A second tester agrees. Only the test runner's 600 s now bound the whole load.

`syntax::tests::parses_each_form` expects the [tagged form](../../bugs/record/record-reserved-key.md) of an object with a reserved key. A tester found it as strict:
the input is the same, and the comparison is exact, so it still fails if the key's string is parsed as JSON.

In 4b1870a, the mock of `record-follower.test.ts` gained a leader, and reports a vat without a majority when fewer than two nodes answer.
`a_replica_without_a_majority_does_not_end_a_search` gained assertions on `timeline turns`. A tester found both as strict, since no assertion changed.
The mock's dead seed is not its leader, so that test does not cover a dead leader.

## With the [durable ballot 0](../../bugs/transactions/locks-after-lost-timeline.md)

| Test | Change |
|---|---|
| `ordinary_purchase_has_bounded_cost` | 12 trips, 65 frames and 12.5 entries instead of 9, 53 and 9. It is the cost of the fix |
| `burst_causes_no_recovery_and_its_backlog_ends_within_2_s` | Its baseline ended when the burst began, and its last 40 ms now overlap that: 1 to 3 of those calls took up to 440 ms. A further second at the same rate lies in between, whose calls have a limit of 1 s instead of 250 ms. The other limits are unchanged |
| `loss_of_a_participant_and_of_all_holders_fails_calls_until_the_participant_returns` | It asserted the bug. One successor expects no lock under that fault, and another the same refusal when the directory is lost too |
| `no_leader_vouches_for_a_cut_whose_restore_commits_an_aborted_call` | A crash alone no longer gives such a cut, so the root's last entry is lost too, and its successor recovers alone. The same assertions apply to the participant that has accepted the commit |
| `query_that_follows_constantly_changing_references_has_a_bounded_execution_count` | Its client no longer repeats the query after a timeout. The repetition's job was counted as a sixth, in 3 of seeds 1 to 40 both before and after the fix |

A tester compared these and both models. The burst test and the cost limits are weaker, and the rest is as strict or stricter.
The old burst test was not wrong. Restored, it passed on seed 1, failed on 4 of seeds 1 to 10 by 1 to 3 calls of under 400 ms, and failed on seed 1 after unrelated commits.
Its limit is therefore a known issue, with an ignored test. The present test again requires 250 ms of 585 of the last 600 calls before the burst.
A quarter of the windows' growth, half their initial size, and both together each missed the old limit too, and broke another of the test's.

## With the [durable mirror](../../bugs/streams/hot-object-blocks-without-directory.md)

A tester compared these. The first table has the changes of the first four.

| Test | Verdict |
|---|---|
| `one_failed_mirror_…` | Weaker: the failure of one node, the mirror's leader, may cost 1 s instead of 50 ms. An election cannot meet the old limit |
| `costs.rs` | Weaker by the added round of replication. The measured 14 trips on 9 nodes did not need their limit raised from 15 to 16 |
| `participant_that_returns_…` | As strict. Its case of a mirror with a longer copy no longer exists |
| `failed_relay_is_replaced` | The original limits, with a client that avoids a silent node. It is weaker in that calls to that node no longer time out one by one |
| The `lose-mirrors` fault | As strict: it stops the majority of the mirror's timeline, where it stopped two of three mirrors |
| `closure-takes-shortest-copy.patch`, `one-receipt-suffices.patch` | They broke quorums of mirrors, which are gone. `mirror-forgets-copies.patch` breaks their replacement. The tester did not run it |

## With the [timeouts of large calls](../../bugs/testing/record-tests-time-out.md)

| Test | Change |
|---|---|
| `a_search_waits_for_an_answered_large_transaction`, `a_truncated_turn_is_in_the_history_of_every_object_that_it_changed` | The large call has a timeout of 300 s instead of 10 s. A search that fails with "may have further turns" is repeated. Any other failure, or a successful search without the turn, fails the test |
| `the_end_follows_an_answered_large_transaction` | The same timeout for the same call |

The harness of the process fault tests counts a 504 whose code is not `timeout` as the refusal of that request, since [a keyed call now gets that](../../bugs/clients/key-refused-by-other-gateway.md) in place of 503.
A reviewer found it as strict for calls, to which it is now limited. The two rollback tests that follow the changelog's new remedy are as strict too.

The script `clients/command_line_changes_arguments` expects the same object in its tagged form `$object`, as `parses_each_form` does.

The fault `rolled-back-disk` also deletes the node's [`log-witness`](../../bugs/disks/rolled-back-device.md), so that a peer must still detect the rollback.
The ignored `known_issue_hot_purchases_recover_from_a_spreading_partition_on_any_seed` runs 36 seeds, since its first 12 [now pass](../../bugs/network/hub-hides-cut-links.md).
A tester compared both by reading. The fault is as strict: it leaves the node with exactly the evidence that it had before. The partition test has the same scenario and limits,
and CI gained seed 4. Like its original, it stops at the first failing seed, so it does not show that the other seeds still pass.

Two nodes now [refuse a rolled-back log](../../bugs/disks/single-node-serves-rolled-back-data.md). So `a_refuted_disk_keeps_its_only_copy_for_a_salvage`, `a_salvage_finds_the_turns_in_the_log_of_a_refuted_disk`,
`replication/refuted_disk_discards_only_copy` and `backup/salvage_reports_whole_payment_as_partial` delete the witness, as the refusal says. Their assertions are unchanged.
A tester compared all four by reading, and ran them. They are as strict: each restores a copy of the files, which the boot marker reveals without the witness, so the node takes the same path.

## With [the first upload to the archive](../../bugs/record/first-upload-to-mount-point.md)

`an_unreachable_archive_loses_no_turn` and `discarded_turns_are_counted_and_reported_as_a_gap` put their blocking file in place before the node starts instead of
after, since a node now creates the directory at its start. Their assertions are unchanged.
The `breakcore3` tester, a model, found them as strict: the originals also blocked the directory before the first marker.

## With the [memory of large handlers](../../bugs/memory/shortage-fails-handler.md)

`an_execution_beyond_its_guaranteed_size_fails_for_good_before_the_budget_is_exhausted` is now `an_execution_beyond_half_of_the_limit_fails_...`. Its execution is one byte larger, since the threshold has moved to its former size.
The `breakcore3` tester found it as strict: the former size is in a new test. `a_repeat_is_not_refused_after_its_token_was_replaced` and "a key is not reported as without effect..." only gained assertions and cases.

## A comparison of all fault tests, models and checkers

The `review3` reviewer, a model, read every file of `crates/faults`, `crates/simulator` and `crates/commit/tests` that had lost lines since 08092b6.

| Change | Verdict |
|---|---|
| The ignored long walks of the commit model ended at seed 100,000 instead of 500,000 | Weaker without need. Restored |
| `root-forgets-early.patch` was deleted, although its rule remains | Weaker without need. Restored as `record-forgotten-early.patch` |
| A hot purchase on 9 nodes had 16 trips instead of 15 | Weaker without need. Restored; it takes 14 |
| `delivery-acknowledged-early`, `message-overtakes-undecided` and `outbox-ships-before-batches` no longer applied | Updated, with the same bugs |
| The other limits of `costs.rs`, among them a median of 15 trips for a hot query; the mirror's leader; the excuse in `availability` | Weaker, and kept as above |
| No model has the ballots for attempts of 0.2.0 any more | Weaker. `legacy_polling.rs` and `killed_cluster.rs` test them. [A model was added later](../transactions/legacy-attempt-checks.md) |
| The injected bugs of the commit model must violate `TRUE_CONCLUSION` instead of `AGREEMENT` | As strict: it now includes agreement, and `search_finds_a_bug` still violates the latter |
| `peak.rs` takes a seed | Stricter: seed 0 keeps its limits, and seed 4 is added |
| `old-disk-not-detected.patch`, and the other edited patches | The same bugs, or their counterparts in the new protocol |
| `rolled-back-disk` deletes the witness; `lose-mirrors`; the proxies; `holders.rs`, now in `recovery.rs` with a longer sweep | As strict |
| The checkers of order, counters, messages, revocation and backups; the searches of both models; all other scenarios | As strict or stricter |
| The simulator's requests have the new fields `previous` and `includes_mirror` | As strict |
| The setup of the two archive tests; the refusals in `http_api.rs` and `routing.test.ts` | As strict or stricter |

All 28 mutations then ran at 00d0459. Seeds caught 20, each by seed 383, and scenarios caught 6. The process tests were not run on them.
**`message-overtakes-undecided` and `outbox-ships-before-batches` survived** the scenarios of messages and streams, and the first also 200 s of seeds.
Both disable the barrier that holds messages behind an undecided sender. By reading, the [lock of a channel](../../bugs/messages/message-order.md) now keeps later senders
from committing, so only attempts that an earlier release prepared still need that barrier. `channel-not-locked` replaces both. No test was known to fail without the barrier. [One now does, and that reading was wrong](../transactions/legacy-attempt-checks.md).

## A second comparison, from 08092b6 to a6e7f8a

The `strictness7` reviewer, a model that wrote none of them, read the changes to 90 files of fault tests and checkers, and ran nothing. It found nine weaker places.
The `strict6` fixer, a model, then ran their strict forms.

| Weaker place | Outcome |
|---|---|
| `WITHOUT_WITNESS` excused a mirror that lacks a chosen batch, even a retained one. This file had omitted that | Restored. It hid [a bug](../../bugs/streams/mirror-lacks-chosen-batch.md), which is fixed. The original exemption, for a forgotten batch, now has an expected failure |
| `backup.rs` no longer cut the power of each frame's sender. This file had called its successor as strict | Restored beside it, and passes. No frame now gives a restore that commits an aborted call, so only the successor requires one |
| A failed leader of the mirror may cost 1 s instead of 50 ms | An expected failure. It costs 342 to 394 ms |
| `outbox-ships-before-batches.patch` was deleted, although its rule remains | Restored. A new scenario with a retried dead letter loses a message with it, and passes without it |
| The client of `failed_relay_is_replaced` avoids a silent node | The original client is an expected failure: after a pause, one of the last calls took 624 ms instead of 100. That call was not traced |
| Two ignored searches of the stream model no longer finish | Partly restored. With 60 s for each fault, 10 of 13 finished for two streams, and are now in CI. For two attempts 1 of the 7 that were tried finished. None found a violation |
| `history/conflicting_call_keeps_old_time` took its threshold from one sample | It takes the least of three, and the time must also be in the second half of the call. It remains a timing check, and was not run on a build with the bug. The scenario in `retries.rs` is exact |
| `availability` excused `overloaded` for any HTTP request across the end of an outage | It does so only for a request to a stopped node. The form without that excuse remains `history/strict_fault_tests` |
| Five limits of `costs.rs` rose | A hot purchase on 30 nodes has its limit of 20 trips again. The other four are expected failures |

## Large writers (f0a3a6b, a38eb58)

Checked by the `breakload3` tester, a model.

| Test | Change | Verdict |
|---|---|---|
| `backlog_of_the_log_pauses_a_vat_only_after_a_few_small_turns` | One vat may commit 1,365 turns instead of 63, and they read instead of appending | Weaker by need: the larger share is the fix, and the limit is exactly the new share. Neither form can tell whether a small write is charged. The lower limit and the case of background turns are new |
| `inline_lane_does_not_fill_a_string_above_its_limit` | It compared the times of both lanes. This tester replaced it with a count of the bytes written to the string | Stricter: 8,300 of 4,000,000 bytes instead of a tenth of the time. Without `string-fill.patch`, each of its three methods fills all |

## With the [acknowledgement of uploads](../../bugs/clients/large-call-on-slow-uplink.md)

`read_message` in `transport/tests.rs` skips the frames that equal an empty notification byte for byte. The `breakdir3` tester found it as strict: such a frame
is no response and has no address, and every other frame still reaches the assertions.

## With [unknown timelines](../../bugs/record/follower-accepts-unknown-timelines.md)

The mock of `failover/record.rs` now names timeline 1 only in answers to requests that include it. The assertions are unchanged.
The `breakdir4` tester, a model, found it as strict: the answers about timeline 1 and about all vats are the same, and a real node applies that filter too.

## With the [fixed limit on heap and rows](../../bugs/memory/shortage-fails-handler.md)

`an_execution_within_half_of_the_limit_continues_until_an_overdraft_and_can_be_retried` and `an_execution_beyond_half_of_the_limit_fails_...` asserted final failures that depended on other usage.
`only_the_size_of_an_execution_decides_whether_its_failure_is_final` replaces both.

## Recovered batches, the record's end, archives, timers and deadlines (03ee68e, e976d21, b25ba08, ff8c2db, a7b72e3, f8bbc23)

Checked by the `breakcore4` tester, a model. These commits only add tests, except for the following.

| Test | Change | Verdict |
|---|---|---|
| The two tests of a deposed leader in `failover/record.rs`, and the mock of `record-follower.test.ts` | The mocks report voters, and one test also runs with an empty disk | Stricter |
| `the_first_upload_of_a_node_waits_for_the_shared_volume` | Its three nodes have a host each | As strict |
| The mock of the Rust client | It offers a clock, so the client sends deadlines | The assertions are unchanged. No mock now stands for a node of 0.2.0, which gets durations |

## Replays, deploy checks and retries (e6ca386, fbce387, 81ddab6, 6dddd52, 5e0f85f, a0e1d60)

Checked by the `breakapps4` tester, a model. As strict: these commits only add tests, imports and two methods of a test's class.

## Second reading of 6b7cd94, bef013f and 7c48e8e

By the `last3` fixer, a model, which wrote none of them. The new tests pass, and a scenario of messages fails with `channel-not-locked`.

| Change | Verdict |
|---|---|
| `inline_lane_does_not_fill_a_string_above_its_limit` counts bytes | Stricter, and independent of speed. The background lane proves that the tracked block is the string, and the test fails if no block is tracked. The state is per thread. It no longer notices time that is spent outside the fill |
| `channel-not-locked` replaces two mutations | Justified, since they survived, and all 26 patches apply. **It is not as strict:** it checks the lock, and no mutation checks the barrier in `find_barrier` or the delayed first shipment. Attempts that an earlier release prepared hold no lock, and still rely on both |
| `only_the_size_of_an_execution_decides_whether_its_failure_is_final` | Stricter for the new rule: it checks both sides of half of the limit at 17 levels of other usage, including exactly 3/8. The removed assertions required the bug. One is looser: after `drop(rows)` it accepts `overloaded` at every level, where the old test required success at 65% usage. `the_exempt_execution_reaches_its_limit_unless_the_budget_is_overdrawn` requires success at 70% |

## The fixture of bundle format 3

`format_3_is_stable` has a new `format-3.bin`, because that unreleased format gained `stale_properties` and `enum_names`. Its bundle sets both. The fixtures of formats 1 and 2 are unchanged.

## `history/repair_keeps_blocked_destination`

Its `repair_delay` is 8 s instead of 1 s. With the fix, the repair ended before the script had seen it blocked in 3 of 4 runs, which is no trigger.
The assertion and its limit of 30 s are unchanged, and the script still fails without the fix.

The `management4` tester, a model, which did not write the change, finds it as strict: the same 30 s now allow 3 delays instead of 30, and a missing trigger is no pass.
It showed the bug in 2 of 2 runs on dca55ab, and passed 2 of 2 on 1ac9751.

## The fixture of replication's messages

In `format-1.txt`, the vote request and the snapshot's header gained their voters, for [a fix](../../bugs/disks/copy-votes-after-old-snapshot.md). No release has peer protocol 3. The stored formats are unchanged.

## The report of a failed installation

`a_failed_installation_is_reported` required a refusal, which was [the bug](../../bugs/deploys/stored-deploy-reported-as-refused.md). It now requires the same node, version and cause in the reply.

## The warm-up of a retry budget

Its bound is now [in requests instead of time](../../bugs/admission/quiet-vats-refused-in-burst.md#three-more-causes), so three tests have the new exact counts.
`new_budget_of_a_node_refuses_no_quiet_vat_and_bounds_the_requests_of_busy_ones` and its counterpart in TypeScript expect three free requests of a vat instead of two.
`warmup_ends_for_a_client_that_repeats_no_vat` expects the end after 8,192 requests instead of 250 ms, and has a new counterpart.

## Second reading of b85a05d and 7a45594

By the `deploys4` tester, a model, which wrote neither.

| Test | Verdict |
|---|---|
| `format_3_is_stable` | As strict: it compares the exact bytes in both directions, with values in both new parts. No release has that format |
| `a_failed_installation_is_reported` | As strict: it checks the same node, version and cause, and a new test of the server checks what the client returns. The other tests of the directory no longer fail on an installation error, which only this test's bundle causes |

That tester then added the holder of a stale property to `format-3.bin` and its bundle, for [a fix](../../bugs/deploys/recomputed-property-aborts.md). The assertions are unchanged.

The `leads4` tester, a model, checked that fixture. It is as strict: the only difference from its predecessor is the four inserted bytes of the string `tax`,
the test compares the exact bytes in both directions, and no release has that format.
It then inserted one byte, the guard of that property, for [a fix](../../bugs/deploys/namesake-hides-stale-property.md). The assertions are unchanged.

## The overhead of rows

`row_overhead_is_not_the_usage_of_other_work` expected three results for one execution, depending on other work, which was [the bug](../../bugs/messages/other-work-decides-row-limit.md).
It keeps all five inputs, has a sixth, and expects `limit_exceeded` for those three.

The `engine4` tester, a model, read both changes, and wrote neither. Both tests are as strict. The fixture differs only by the inserted byte 9, and is still compared in both directions.
The budget's test still expects one exact result for each input. It no longer expects that execution to commit on an idle node, which is a break that the changelog states.

## `execution_that_saw_half_a_transaction_gives_no_limit_exceeded`

The `review4` reviewer, a model, found that it passed without [its fix](../../bugs/transactions/unvalidated-failures.md). Since ea51bfe its 16,000 equal scans count as one, and a call after the
transfer's answer no longer read half of it. It now has scans that a further test shows to exceed the limit, and also compares during the transfer. It fails with `failure-not-validated`.

## Second reading of 089af90 and 357ae2b

By the `availability4` fixer, a model, which wrote neither.

| Test | Verdict |
|---|---|
| `new_budget_of_a_node_refuses_no_quiet_vat_and_bounds_the_requests_of_busy_ones` | As exact, but the bound is weaker: 3,002 requests of busy vats instead of 2,002. The check of quiet vats is unchanged |
| Its counterpart in TypeScript | As exact. A busy vat still gets no request. A new one gets 3 instead of 2, also after 250 ms, and 13 instead of 3 after a load that is four times longer |
| `warmup_ends_for_a_client_that_repeats_no_vat` | As exact, but the bound after 250 ms is weaker: 8,201 requests instead of 9. Before that time the old rule had no bound on the total |
| `format-1.txt` | As strict. Two `message` lines gained the bytes `020201`, and one its new length. No stored format changed, and 0.2.0 has peer protocol 2 |

So the three tests of the budget allow more than before. That is the cost of the fix, which `docs/overload.md` states, and they have no tolerance beyond it.
The tests in TypeScript failed for each of seven mutations: a total of 8,191, 8,193 or none, 2 or 4 requests per vat, a divisor of 7, and a request count that is never halved. Those in Rust were only read.

## Two scripts whose observation a fix removed

`history/conflicting_call_keeps_old_time` read the time of each execution from its console line, which discarded executions no longer publish. It now requires
that the returned time is less than one and a half executions old.

`clients/outbound_worker_skips_payouts_after_pause` waits for equal `positions` instead of equal cursors, since two cursors at the end can have different witnesses. Its assertion is unchanged.

## Second reading of d0164a0, 1819f9d and 49a757f

By the `last4` tester, a model, which wrote none of them. It read the tests, and did not run them.

| Test | Verdict |
|---|---|
| `execution_that_saw_half_a_transaction_gives_no_limit_exceeded` | Stricter for its bug: 84 comparisons instead of 10, most of them during the transfer, with scans that another test shows to exceed the limit. One assertion is weaker: the call after the transfer had to be `Committed`, and `wait_for_errors` accepts any response but `Aborted`. That assertion has been restored |
| `record_rollback.rs` | As strict. `copy_directories` was split and runs the same commands. No assertion changed |
| `a rollback of all nodes invalidates only later cursors` | Stricter. It keeps every step and assertion, and adds two refusals |
| `known_issue_wide_queries_on_slow_links_are_not_refused_after_a_pause` | As strict. With `recovery_second=5` it has the same 1,600 queries, seed, pause and assertion |

## Restarts that left no time for a checkpoint

`an_unreachable_archive_loses_no_turn` and `discarded_turns_are_counted_and_reported_as_a_gap` timed out at d2f89c6 on an idle machine.
They restarted a node until it retained no turn, but a restart drops only checkpointed turns. A start and the read took 39 to 43 ms, and the node was stopped
25 ms later, before its checkpoint was due at 75 to 100 ms. In a separate cluster, six such restarts kept the turn, and one pause of 0.5 s dropped it.
So the tests were wrong. The log stays bounded under such restarts, since replayed bytes count toward `checkpoint_bytes`.

`restart_until` now waits for each node's checkpoint before the next restart. `expire_first_call` of `record.rs` had the same loop. No assertion or timeout changed.

## Second reading of the two adapted scripts

By the `clients5` tester, a model, which wrote neither. `clients/outbound_worker_skips_payouts_after_pause` is as strict.
`history/conflicting_call_keeps_old_time` is weaker: it no longer compares the times of discarded executions, and it takes its threshold from one timing sample.

## Second reading of 9ca7769 and 392bc71

The `disks5` tester, a model, read both and ran neither. The restarts are as strict, although the inner wait has its own timeout of 60 s. The restored assertion is stricter.

## A locator that matched two cells

`the record shows a transaction by its turn, its id and its object` failed when the earlier page was still displayed, because two of its cells contain `created`.
It now waits until no first match exists, so it still passes only without any such cell. The `strictness7` reviewer, a model, found it as strict.

## Second reading of a6e7f8a to da49dc7

The `strictness10` reviewer, a model, read 45 changed files, and found four weaker places.

| Test | What was missing | Now |
|---|---|---|
| `neither_an_absent_node_nor_an_empty_disk_hides_a_rollback` | A rollback and an empty disk at the same start | Restored as a third case |
| `damaged_backups_and_wrong_keys_are_refused` | A manifest of version 1 | Added |
| `a_value_that_was_stored_without_a_type_is_checked_when_it_is_read` | One case without its new self-assignment | Expects the refusal |
| `move_to_disks_of_an_earlier_release_continues_unless_they_lack_replicas` | The call of `register_disk` | Not restored: that function now always reads a row of the directory, which the test's replicator does not lead |

`history/conflicting_call_keeps_old_time` still depends on timing, and can report a bug on a busy machine. CI does not run it.

## The target of `lose-sequencer`

On a saturated machine, `promises_hold_without_any_one_role_of_a_stream` failed once, only in its check of coverage. Node 1 had become the sequencer 2.4 s before the fault,
which killed nodes 5 and 7: `choose_hot_timeline` took the second hot timeline without checking its leader. It now repeats the search. No check, load or duration has changed.
The `history11` tester, a model, read that change and judged it as strict. It judged two edits of 7b0c9da, which guard against a busy machine, slightly weaker:
`only_counts_decide_after_label_timeout` has higher time limits than production, and `build_requests_with_one_witness` waits for a cursor with a digest.

## From 0.3.0: backfills, conflict cycles, the disk state and epochs

A reviewer, a model that had written none of the changes, read the changed and deleted tests from d97d768 to 45fb86c. It judged the deleted tests of the analyzer by their names, and ran the earlier form of doubtful ones.
It found no wrong commit that had become acceptable beyond the new rules. Two edits of the replication tests hid outages.

| Edit | What the earlier form showed | Fix |
|---|---|---|
| `old_disk_does_not_refute_a_node_*` flagged both old disks as copies | All three failed. Node 1 returns on an undetectable old disk and catches up, and then node 2 returns on one. No timeline had a majority, although only one replica was faulty at a time | The [lineages](../../bugs/disks/old-disk-refutes-healthy-node.md) are back, and a revoked witness refutes whatever its lineage. The tests run both kinds of disk. Requiring `accept-rollback` instead would contradict the fault model |
| The harness gave a copy no founding permit and no coverage | Six tests failed. For vats the edit matches the directory. But new hosts can have unspent permits beside copied data. They founded the directory again, which replaced the withheld replicas with rowless ones, and `accept-rollback` did not end the outage | A disk with replicas of an earlier incarnation has spent its permit: `founding_permits_beside_copies_do_not_found_the_directory_again` |

| Group | Verdict |
|---|---|
| `crates/faults` | Stricter: two new faults, and versions must be consecutive. No existing limit, load or seed changed |
| `crates/commit/tests`, `.config/nextest.toml` | The stream model has one more safety condition. No bound or timeout changed |
| Simulator | As strict; the costs of the small machine are unchanged. The mutation `failure-not-validated` no longer applied, and is updated. `deposed_leader_does_not_report_its_vat_as_checked` is back beside its replacement |
| `known_issue_conflicting_calls_end_under_extreme_settings` | **Lost.** Its seed no longer reaches the bug, which is open and has no test. A search of 6,000 further seeds found no other |
| Other tests of replication, storage and the directory | As strict about safety. A majority of copies, or the copy of a single node, needs `accept-rollback`, by design |
| End-to-end tests and both clients | As strict, with the new commands in their setups. A rollback gets a refusal where it got 503. The mark of a turn that an earlier release truncated had lost its test: `record/tests/truncated_turns.rs`. The stop of `examples/outbound` at such a turn **remains untested** |
| Deploy checks and upgrades | The tests of the analyzer went with it. Restored, because their subjects remain: random edits of hierarchies, timers and inferred types (`model/edits.rs`), a timer of formats 1 and 2 through the first deploy, a property that moves, and a collection that replaces an unchanged field. All pass |
| Concurrent functions | The random test had lost its third level of forks, its mixed joins and its oracle outside the engine. `model/strand_trees.rs` has them again, and accepts any order of whole branches. Of 3,000 programs, 1,091 committed such a result, and the others had conflicts and aborted |

These are weaker by design. Nothing verifies the conversion of a confirmed enum. A step that is added to an existing `migrate` without a higher version is accepted, and does not run.
Races on local variables commit JavaScript's result, and so does a tried call that fails before its concurrent write.

`deleted_field_returns_after_higher_version` expected 0 and gets 100. An object deletes `credit`, one deploy removes the declaration, and a later one restores it with an initializer.
A removal now requires every object to delete the field, so afterwards no stored value tells a redeemed credit from another. The field is new, and `docs/deploy-checks.md` says so.
`a_deleted_field_stays_deleted_while_its_class_declares_it` has the part of the promise that remains.

| Deleted programs, on the new code | Result |
|---|---|
| 484 distinct bodies of `reordered_writes.rs`, without those of packages, migrations and limits | 36 abort. 448 commit, with the result and the messages of Node.js apart from one's random ids and one's error text. 19 of the aborts had committed, and each follows from the rule |
| 26 scripts on concurrent functions | 13 pass. The calls of the other 13 gave 12 aborts, and 25 commits with the result of Node.js |
| 61 scripts on deploys | 44 pass, 16 stop at a refusal that names its remedy, and one is the field above. Eight had only met the request for `migration resume`; with that command, each gets its expected value |
| 20 scripts on disks, cursors, archives and restores | 4 pass, 4 show stated limits, and 2 pass after `accept-rollback`. The other 10 need witnesses or a new command, and have Rust tests |

Eight mutations each removed one fix: the nonce of a revision, the random epoch, the salvage permit, the closed cluster, the archive's id, the distrust of a copy, the check of an initializer's inputs,
and the link between ordered branches. The tests of the first seven failed. No test of a program noticed the last, so `abortCycleThroughCallOrderOfCallbacks` was added. Its first form aborted
for another reason, and survived the mutation too. The seeded mutations of the simulator were only checked to apply.

## From 0.4.0: several seeds, recoveries, rollbacks and readiness

A model that had written none of the changes read the changed tests from 47dcc6f5 to 8b034890, and ran none. All 30 mutations apply, each at one place.

`check_seeds` runs five seeds instead of one, and accepts two failures of one assertion. That covers more histories, but the original seed may be among the failures.
A failure also ends its run, so the later assertions of that seed are skipped, except in the test of the burst.

| Weaker test | What it no longer catches | Smallest change that is as strict |
|---|---|---|
| `failed_follower_of_the_mirror_…` | Any latency on two seeds, and their later cases and verification. `list_mirror_nodes` returns id order, not the leader first, so its "follower" can be the leader | Put the leader first, and require all seeds |
| `calls_that_wait_for_a_lost_timeline_…` | Latencies from 100 ms to 1 s on two seeds, and their verification | Require the original seed, and verify before the limit |
| `node_with_many_vats_…` | A deploy's answer without its dry run on two seeds, and their verification. That is a defect of the answer, not a marginal figure | Fix the answer, and require all seeds |
| `burst_causes_no_recovery_…` | Any number of recoveries, and six late calls, on two seeds | Require the original seed |
| `…while_a_zone_with_shards_is_paused` | A ratio from 1.5 to 2.5 on six of eight seeds. 0.4.0 missed 1.5 on three | Require seed 0, and five of eight |
| The costs of hot purchases | Any cost on two of five seeds | Also bound seed 1 |
| `query_of_a_hot_row_has_bounded_trips` | Two more trips, which are the cost of a fix | None while that fix stays |
| The known issues of a failed relay and of a mirror's leader | A fix on four of five seeds. The first also matches the limit of 100 ms | Expect `limit=1.5s` again, with a `late_limit` of 2 s |
| `backups` of `crates/faults`, for later calls | One slow request, even a repeat of a committed call, extends the allowance from 1 s to its timeout of 5 s, also without a fault | Cap it at 1 s unless a node has failed, and end it at the call's first acknowledgement |
| The simulator's seeds | They run at cluster version 2. Only 40 seeds with failure domains run at version 1, which every upgrade passes through | Run the default seeds at both versions |
| `search_does_not_wait_for_a_connection_…` | A search that nearly always waits: one fast call of 180 passes, instead of one of 6 | One round, with a mock that reports the wait |
| `a_drain_returns_when_the_node_has_uploaded_its_turns` | A file with only an index that the drain leaves in the spool | Require that every file from before the drain is gone |
| `a_node_survives_sighup` | A temporary loss of readiness after the signal | Wait before the signal, and assert after it |
| `leads/commit_after_accepted_rollback_is_lost` | Its assertions are stricter, but its pauses begin only after the first acceptance, and it has not been seen to show the bug | Require that it shows the bug on 0.4.0 |
| `leads/rollback_after_upgrade_corrupts_list` | A needless refusal in all 12 trials. It checks the lists after a refusal too | Require one accepted trial |
| `backup_load.py` | Its option `--upgrade` is gone. `operator_load.py` and `membership_load.py` still have theirs | Restore it |

| Other tests | Verdict |
|---|---|
| `backups`, for missing calls | Stricter: no allowance instead of 1 s. Restored clusters also have their tasks, timers, jobs and index checked |
| `Simulation::verify`, readiness, disk faults, rollback plans, salvages, divergent runs, `harness.py` | Stricter |
| `no_cut_commits_an_attempt_that_the_cluster_aborts_later` | Stricter for its bug, since a control shows that the abort writes are needed. Two forced cases replace 40 timings |
| `query_waits_for_the_entry_…`, `wide_queries_on_slow_links_…`, `a_salvaged_vat_applies_no_branch_…` | As strict: only their setups changed |
| Replaced and forged tokens, stalled uploads, dead letters of idle vats, queued writes, the model of upgrades | As exact, for changed behavior |
| `legacy.rs` | The same bytes. Its replay undoes the upgrades of an aborted call, which the product keeps |

One limit of `docs/guarantees.md` is wider: the retries of a timer now slow down when many timers wait, not only those of its vat. No other changed line weakens a promise.
`docs/backup.md` now allows a recovery to have later calls near a failed node or a clock jump.

### What was restored

Another model changed these tests after that review. Nobody has reviewed its changes.

| Test | Now | What remains weaker than in 0.4.0, and why |
|---|---|---|
| `node_with_many_vats_…` | All five seeds must have the dry run. Its client keeps waiting for a responsive node, like the real one | Its client repeats no deploy. That [loses the summary](../../bugs/deploys/repeated-deploy-has-no-dry-run.md), and has an expected failure |
| `failed_follower_of_the_mirror_…` | `list_mirror_nodes` asks the replicas for the leader. Every seed runs and verifies all cases, and a follower's failure must cost at most 100 ms | Two seeds may exceed 50 ms. One took 59 ms. The leader had already been first in all 84 calls that were printed, so the order was not the cause |
| `calls_that_wait_for_a_lost_timeline_…` | Every seed verifies both cases, and must stay within 200 ms | Two seeds may exceed 100 ms. Two took 105 and 108 ms, so one more would fail the test |
| `burst_causes_no_recovery_…` | At most 50 recoveries on every seed | Two seeds may have recoveries or six late calls. One had 12 recoveries |
| The costs of hot purchases | Every seed must be within 12.5% of the medians | Two seeds may exceed a bound by that much. On 30 nodes two had 21 trips, against a bound of 20 |
| The known issue of a failed relay | It expects `limit=1.5s` again, with a `late_limit` of 2 s | One failing seed of five satisfies it, as for the mirror's leader |
| `backups`, for later calls | At most 1 s, unless a node failed or a clock jumped within 2 s. The allowance ends at the call's first acknowledgement. It has a new unit test, and no run of real faults yet | Near such a fault, the allowance lasts as long as a request, which `docs/backup.md` permits |
| `a_drain_returns_when_the_node_has_uploaded_its_turns` | Every file from before the drain must be gone. It passed 20 times | A later file with only an index may exist, because each checkpoint spools one |
| `a_node_survives_sighup` | It waits before the signal, and asserts after it. It passed 20 times | Nothing |
| `backup_load.py --upgrade` | Restored, with the step `migration resume`. One run on 4 nodes found no problem in 9,907 calls and 4 restores | Nothing |

No test requires its original seed, because any new message changes what that seed does. The other rows of the review are unchanged.

## From 8b034890 to d5af176a

A model that had written none of the changes read the changed tests up to d5af176a, and ran none. This covers the restored tests above. Each verdict compares with 8b034890.

| Test | Verdict | What it no longer catches, or still misses |
|---|---|---|
| `reread_record` | Weaker in two ways. The old test was wrong, and lost, changed or repeated turns of the follower still fail | A reader that reports the end too early once: the second part supplies the missing turns. To be as strict, the first part must reach each timeline's last index in `turn_samples`. Also, the follower's `LIVENESS_TIMEOUT` begins only after the first part, so it has that much longer to catch up. Turns after its end are rightly not compared |
| `node_with_many_vats_…` | Stricter assertion, weaker workload | A deploy that is repeated during its dry run. The new expected failure repeats only a finished deploy. To be as strict, also run the former client, with every assertion but that of the summary |
| The stream model's `WITHOUT_WITNESS`, and the removed `known_issue_mirror_catches_up_on_a_forgotten_batch` | Stricter: every search and walk now has the removed condition, with a narrower exemption | Nothing: the removed test only expected the bug. Its topology has 1,000 walks, and no finished exhaustive search |
| `backups`, for later calls | Stricter | Every fault but six lifts the limit of 1 s, also a cut link, for which `docs/backup.md` has no exception. The margin of 2 s exceeds the quiet second after a fault, so the limit may seldom apply |
| `failed_follower_of_the_mirror_…`, `calls_that_wait_for_a_lost_timeline_…`, `burst_causes_no_recovery_…`, the costs of hot purchases | Stricter: every seed is bounded, and the first two now verify all cases | Nothing new. Two seeds may still miss the limits of 0.4.0 |
| The known issue of a failed relay | Stricter: only the limit of 1.5 s satisfies it | It no longer shows that late calls exceed 100 ms |
| `a_drain_returns_…`, `a_node_survives_sighup`, `backup_load.py --upgrade` | Stricter | Nothing, except that the signal now never precedes readiness |
| The fixture `reserved.ts`, `start_without_reservations`, the helpers of `slow_disks.rs`, the chart's lint | As strict | Nothing. The fixture's queue is now a subclass of `TaskQueue` |
| Eight deleted scripts of `reproductions/open` | Each expected a bug that is now fixed, and its record names a test | Those tests were not compared with the scripts |

No inline test module and no test of `packages/vatline` lost a line.

## From 945662b2 to 5059bacd

A model that had written none of the changes read the changed tests, and ran none. All 30 mutations apply. No existing test has a higher limit or another seed.

| Weaker test | What it no longer catches | Smallest change that is as strict |
|---|---|---|
| The simulator's fault `Drain` | The directory used to remove an empty node by itself. Now six requests within 8 s do, and only before the faults end, so a slow or late drain never removes its node | Repeat `DrainNode` every 250 ms until the node is removed, also after the faults |
| The model of `deploy_histories.rs` | A needless refusal: it confirms every field, and the class after any refusal of a release without a step | Confirm only fields that an earlier release removed, and match the refusal's text |
| A deploy of `model/mod.rs` | Any refusal that `--accept-change Peer` lifts | Confirm only if the refusal names `migrate` and the model's version is unchanged |
| `a_confirmed_backfill_has_the_outcome_…` | A needless refusal of a recorded bundle: it confirms every class and field | Plan without names first, and require that a refusal is about a rollback or an initializer |
| `start_and_accept_killed_nodes`, in two tests of fixtures | It passes `--accept-partial`, as killed nodes now require. So a search that skips timelines passes | Also require empty `unsearched_timelines` |
| `deploy_whose_credential_is_retired_…` | Its mock always answers the new first request, `ConfirmMembers` | Refuse that too if `accepted_count` is 0 |
| `a_bundle_grows_only_by_the_removed_names_…` | A bundle now grows by each removed name, which a fix needs. The size is still exact | None while that fix stays |
| `replay_load.py` with a disk delay | It cannot start: `slow_reads.c` is deleted, and its path was already wrong | Restore the file beside the script, and correct the path |

| Other tests | Verdict |
|---|---|
| `reread_record` | As strict as the original about an early end, for the vats of accounts, which are the sampled ones. The samples precede the read, so the assertion has no race. The follower's timeout still begins later |
| `backups`, for later calls | Stricter: 1 s also near faults. `docs/backup.md` allows up to an `upload_interval` after a leader's failure, which is also 1 s, so a late upload can fail a correct run |
| `replaced/job_skips_vat_when_spare_returns` | As strict: the same faults, waits and assertion, on a cluster that 0.4.0 has founded. It still does not assert that a spare was abandoned, and the original showed the bug in only 3 of 8 runs |
| `answer_to_a_repeated_deploy_has_its_dry_run`, `refutation_of_one_shard_…`, the drain of `shards.rs`, idle objects, replication's random faults, both clients | Stricter. Idle objects no longer expect the deleted credits that 0.3.0 restored |
| Drains of the directory, plans of fields, hotfixes and steps, `conversions.rs`, `upgrades.rs`, repeated JSON keys, the idle index, the simulator's `migrate` | As exact, for changed behavior. The new refusals have their own assertions |
| Deleted scripts of `reproductions/open` | Each expected a bug, and the journal names each. Their replacements were not compared with them |

Three new tests can pass without their subject:

| Test | Gap | Remedy |
|---|---|---|
| `no_running_call_commits_with_a_replaced_token_…` | One sample of wall time sizes its calls. After a slow sample, all may end before the rotation | Repeat with more iterations until a call with the replaced token is refused |
| `the_search_is_omitted_only_after_an_orderly_stop` | With `--accept-partial`, a failed search also gives `null` | Omit that option after the orderly stop |
| `scans_before_a_large_row_…` | It computes the expected rows of the cached reader in three rounds, and compares them in the first | Compare in each round, or state why not |

### After that review

Applied: the searches of killed nodes must be complete, the orderly stop passes no `--accept-partial`, the retired credential also refuses `ConfirmMembers`, the model confirms `Peer` only for a refusal that names `migrate`, and `slow_reads.c` is back.
Not applied at that time: the repeated `DrainNode`, the confirmations of `deploy_histories.rs` and `legacy.rs`, and the two other tests that can pass vacuously.

These later changes are in the next review:

| Test | Change | Reason |
|---|---|---|
| `restart_until` | It waits up to 1 s for a further checkpoint | `discarded_turns_are_counted_and_reported_as_a_gap` timed out once. By its log, each checkpoint preceded the elections, which a quick restart now delays |
| `each_kind_keeps_80_percent_at_five_times_…` | **Weaker:** the p99 must return on 3 of 5 seeds, and stay within 4 times on all | Its seed flipped. 12 of 16 seeds passed at 945662b2, and 10 afterwards |
| `check_and_sale_in_separate_calls_are_one_job` | **Weaker:** the case of a check that only throws is removed | Its execution equals that of a correct queue |

## From 5059bacd to a3b7223a

A model that had written none of the changes read the changed tests, and ran none. Added query lists and `--include-cluster-key` options were skipped.

| Weaker test | What it no longer catches | Reason | Smallest remedy |
|---|---|---|---|
| `wait_for_jobs`, in the scenario of effects | A late step, timer, task or job while any 64 messages a minute are delivered. Only the limit of events ends the wait, and the final check has it under all settings | It holds for jobs whose visits need over 60 s. The step of seed 300015 still waits 90 s behind a job, which is the product's behavior | Extend only under the settings that slow the visits, and to 300 s |
| `a_rollout_that_follows_readiness_…` | A ready node that is behind, if any outdated replica has a membership without it | It holds, but the excuse is wider than the reason | Ask only replicas that have the expected turns |
| `each_kind_keeps_80_percent_at_five_times_…` | A p99 of 1.5 to 4 times on two of five seeds. Seeds 1 and 3 use both allowances. The shares are now checked on all five | It shows that the product misses the limit, not that the test was wrong | An expected failure with the original limit on every seed |
| `check_and_sale_in_separate_calls_are_one_job` | A check that only throws, which oversells again | It holds, but that open bug has no test | Keep the case as an expected failure |
| The model of `deploy_histories.rs` | Any other finding about `Item` in a refusal that says "would run again", now also in a revert | It holds for that one finding | Confirm only if it is the sole finding |
| The simulator's fault `TwoOldCopies` | The return of a current disk while the other node lacks a shared replica, and that of both disks after both nodes have run | It holds: each lost two of three replicas. A missing repair is now a violation | None. The former fault exceeded the promises |
| `shard_change_beside_diverged_replica_loses_leaders` | Timelines that lack a leader for up to 20 s more, or in all but one of 40 samples. Every query must still succeed | It holds: a running move has no leader for a moment | Require most of 40 samples without a leaderless timeline |
| `one_timeline_call_has_bounded_work` | 19% more allocations, 48% more allocated bytes, and about 30% more logged and sent bytes | It holds: it is the [recorded cost](../../bugs/clients/repeat-after-acknowledgement.md) of a fix. The measured figures are about 10% below the limits | None while that fix stays |

| Other tests | Verdict |
|---|---|
| The fault `Drain`, guessed rows, `start_and_accept_killed_nodes`, the orderly stop, the retired credential, `model/mod.rs`, divergent uploads, the archive's mode | Stricter. Only `Simulation::verify` waits for a drain, so the scenario of effects does not |
| Queries of a login, applications without query lists, classes in JavaScript, changed copies of entries | Stricter, for changed behavior. The deleted test of writes to `this` has no subject, since every unlisted query is refused |
| `restart_until`, reused engines, the simulator's `migrate`, `conversions.rs`, `model/edits.rs`, the mailbox, the keys of backups, the load and settings of the fault tests | As strict: only their setups changed |
| `accept_and_open`, `the_body_of_a_method_counts_only_…` | As exact, for changed behavior. Four types now accept a new method, and an edited result is refused as before |
| `mutations/run` | Ten patches run their scenario instead of seeds, and each of those exists. It no longer shows that seeds catch `no-horizon` and `no-phantom-validation`. The script has not been run |
| `replaced/zone_loss_stops_vats_of_chart` | The same faults and assertion. The original read no chart. It skips each installation that the chart refuses, and CI no longer runs it |
| `harness.py` | It lists every public method as a query, so only the two scripts that opt out cover the default |
| Eleven deleted scripts of `reproductions/open` | Each expected a bug, and the journal names each. Their replacements were not compared with them |

Every new test has an assertion, and those of the simulator are deterministic. These have gaps:

| New test | Gap | Remedy |
|---|---|---|
| `promises_hold_with_idle_vats_on_shards` | It was ignored since it failed on shared cores | Compare a run without idle vats under the same load. [That run fails too](../../bugs/testing/no-fault-test-with-idle-vats.md), and CI now has the test |
| `a_running_node_syncs_its_witness_…` | `chmod -R` fails if the running node removes a file meanwhile | Ignore its status. The wait that follows needs its effect |
| `a_second_rollback_reinstates_a_vat_…` | Every deploy is refused until the directory has answered, so one early refusal proves nothing | Require the refusal for 2 s |
| `a_default_backup_yields_no_token_…` | It names a bucket and no endpoint. If the guard breaks, the command contacts the default addresses of S3 and its credentials | Use a local listener and mock credentials |
| `search_for_the_end_outlasts_a_slow_election`, `uploads_keep_failing_…` | They need real time: a probe within 100 ms in each 1.5 s, and a poll within a state that lasts 1 s. Only a stall of over 1 s fails them | None until one fails |

Another model then applied every remedy above, as the reviewer wrote it. The check that only throws got another form, since two such jobs now abort.
The next review has checked them. Still unchanged is the confirmation of `legacy.rs`.

The two tests that could pass vacuously got their remedies later. `no_running_call_commits_with_a_replaced_token_…` repeats with longer calls until one is refused, and fails after 8 rounds.
It passed 24 runs in the first round, and in the third when two rounds were shortened on purpose. `scans_before_a_large_row_…` compares in each round, and passed 400 runs.

### The trips of a hot purchase on 30 nodes

ad43d56f raised the limit of `hot_purchase_on_30_nodes_has_bounded_cost` from 20 to 21 without a cause. No trip had been added. The [larger grants of spare vats](../../bugs/disks/slow-elections-pass-for-outages.md)
give each seed another run, and the median of five rounded figures was marginal before and after. This is 8a25e218, with `Shortage::estimate_demand` returning 0 in the first column:

| Median trips of a run | Without those grants | With them |
|---|---|---|
| Seeds 1 to 5, rounded | 21, 20, 19, 21, 20 | 21, 19, 21, 20, 21 |
| Mean of seeds 1 to 30 | 20.28 | 20.22 |
| Standard deviation; range | 0.60; 18.95 to 21.36 | 0.58; 18.90 to 21.18 |
| Seeds that round to 21 | 13 | 12 |

So the test was wrong: any change of the schedule could fail it. Its limit is 20 again, for the rounded mean of 30 seeds, which takes about two minutes of CPU time.
The test on 9 nodes keeps its five seeds and uses their mean, 14.06. Frames, entries and the limit on each seed's deviation are checked as before.

| Added trips | 0 | 0.25 | 0.5 | 1 |
|---|---|---|---|---|
| The median of 5 passes, in samples of those 60 runs | 65% | 44% | 16% | 1% |
| The mean of 30 passes | 99% | 49% | 1% | 0% |

## From a3b7223a to 991794c7

A model that had written none of the changes read the changed and the new tests, and ran those with figures below, on four shared cores.

| Weaker test | What it no longer catches | Evidence |
|---|---|---|
| `backlog_of_queries_is_bounded_…` | A backlog of 14,000 to 28,000, or one that lasts a further second, on two of five seeds. It was relaxed after its own seed had failed, and two seeds use both allowances. The miss is a known issue | The backlogs are 3,681 to 17,546. Without permits for queries they are 21,049 to 39,118, all seeds miss the original limits, and the test fails |
| `each_kind_keeps_80_percent_…`, `check_and_sale_…` | As in the last review | Each now has an expected failure. That of the p99 shows only that one seed misses, as does that of the backlog |
| The tests of repeated steps in `plans/steps.rs`, against their form of b86a6d43 | A repeated `console.log`, which a new step may now share | They repeat a write instead, with the same conditions and refusals |
| `call_whose_prediction_searches_…` | A call that leaves its stream, since its fix was reverted | It is an expected failure, which still checks the commit and its effects |
| `upgrade_load.py` | Faults of a confirmed migration, a deploy or a backup before `upgrade finalize` | It now finalizes directly after the upgrade |

| Other tests | Verdict |
|---|---|
| The costs of hot purchases | The same limits. On 30 nodes, the mean of 30 seeds catches half a trip more often, and a quarter about as often. On 9 nodes it is the mean of the same five seeds |
| `relayed_results.rs` | Stricter: two oversales became cases that must abort. A new expected failure has the correct jobs that now abort too |
| The archive's recovery tests | As strict, but their model wrote only entries without times, as cluster version 1 does. All 35 passed with times, and the three random ones now run in both formats |
| `promises_hold_with_idle_vats_on_shards` | Stricter, since CI runs it. It passed 5 of 5 runs, mostly beside a build |
| The remedies of the last review | As proposed. Seeds 300015 and 930000003 pass with the limit of `wait_for_jobs`, and the script of a shard change passed once |
| `harness.py`, `slewed_clock_…`, `model/edits.rs`, the error of a gap in the archive, the test of an undone drain | As strict: only setups and an expected message changed |
| `known-issues.txt` | CI no longer runs seven scripts of fixed bugs, and one of those is deleted. Their replacements were not compared with them |

Every new test has an assertion. That of a follower whose connection is receiving would have passed with another `READ_TIMEOUT_MS`, and now requires that it has expired a timer.
The new tests of both clients, of uploads and of an undone drain use real time, and each passed at least 20 runs. The two of a drained node without secrets had only 8.
`reproductions/run --known-issues` fails if it skips most scripts. Seven of its 16 have no flag, so one intermittent script must show its bug. Five did in a run of CI.

## The peak of active replicas after a return

`repairs_and_retries_of_all_hosts_stay_near_the_maximum_after_a_return` exceeded its limit of 992 in 5 of 12 seeds before streams kept paused followers, and in 3 after, now including its own.
The cause was its setup: two nodes crashed with about 800 active replicas each, and after the restart woke those timelines on peers that already had about 500. Smaller steps of activations changed nothing.
The setup now waits until the new vats are idle. The limit is the same, and 12 seeds peak at 669 to 834. A restarted node still wakes every timeline that was active at its crash, whatever its peers' maximum.
