# After a deploy, the upgrades of calls stopped streams and refused their own requesters

- **Finder:** a tester of the core, a model. All four are regressions of [migration-runs-within-caller.md](migration-runs-within-caller.md).
- **Scripts:** `hot_object_starves_during_backfill`, `deploy_stops_hot_object_for_seconds`, `upgrades_of_call_refuse_it_as_overloaded` and
  `upgrades_of_handlers_stop_cluster`.

## Symptom

After a deploy that added a field, sales of the next seat fell from 1,500 to 20 a second, and a hot counter stood still for 4 to 8 s.
Of 300 calls that read 60 outdated objects each, 255 got `overloaded`. Of 3,000 such timers, 4 ended in 25 s, and unrelated vats were refused.

## Cause

An upgrade was treated as a new request, although an admitted transaction waited for it.

- A sequencer that met an outdated object answered `TooLarge`, which excludes the call from streams. Each call then stopped the stream for a whole commit.
- All calls predicted the same next seat, and each upgraded it. One got it, and all others found the following one outdated.
- The queues of turns and of background threads could refuse an upgrade, which refused its requester. A handler then slept, and offered 64 more.

## Fix

The upgrades of an admitted transaction are required work, and it stays in its stream.

| Part | In `crates/transaction/src` |
|---|---|
| The sequencer commits the upgrades in its own timeline as members of its batch, before the call. Each is an execution and a turn of its own | `stream/sequencing/upgrades.rs` |
| A root whose prediction meets only such objects submits that prediction, and upgrades nothing | `executor/upgrades.rs` |
| For any other upgrade the sequencer answers `Uncovered`. The root finds the object on the rows of that refusal, upgrades it, and joins the stream again | `stream/sequencing/batch.rs` |
| No queue refuses such an upgrade. Each requester can run one, and all of a node 1,024 more | `executor/upgrades.rs` |
| A requester gives up its room for a large commit, for which its upgrade could wait without end. This was found by reading, and has no test | `executor/upgrades.rs` |

No message or format is new: a member without branches is what a call within the sequencer's vat has always been.

## Test

In `crates/simulator/tests/scenarios/deploys.rs`, each seen to fail before the fix:
`hot_row_that_selects_another_outdated_object_for_each_call_keeps_its_stream`, `call_joins_its_stream_again_after_the_upgrade_of_an_object_in_its_root` and
`started_calls_are_not_refused_for_the_queue_of_their_slow_upgrades`. Only the scripts fill the queue of turns: 19,200 upgrades in virtual time got no refusal before the fix either.

## Costs and rejected options

The sequencer executes a call that needs an upgrade twice, and the upgrade once. The first script had 932 sales a second before its deploy and 915 after it.
Merging equal upgrades on a node would still sell one seat for each commit time, and would make a call wait for another vat's root.
