# A local cache aborted a correct call

- **Finder:** the `programs4` tester, a model. [The trace of local state](local-variable-gets-sequential-value.md) had added the bug.
- **Script:** `applications/local_cache_aborts_reordered_writes`.

## Symptom

Functions under `Promise.all` shared a local cache, and each issued an id or appended to a `PersistentList`. The call aborted with `unawaited_call`. So did a running balance next to a local maximum or flag.

## Cause

- A hit in the cache counted as an observation, and a miss did not. The number of hits depends on the schedule, although each function ends up with the same value.
- A key of a `Map` that is no string or small integer was identified by an atom that was freed at once, so different keys shared one history.

## Fix

In `script/src/execution/races/locals.rs`, a write has **guards**: the instructions at which its strand has tested the location. `JS_MayTestResult` finds the tests in the bytecode.
A read at a guard belongs to a conditional update, and can change places like any update. The functions that miss one entry together count as one writer. Keys other than strings and objects are identified by their hash.

| Generated programs, on three nodes | Aborts before | Aborts after |
|---|---|---|
| 3,330 with harmless local state, of which none aborted before the trace existed | 805 | 126 |
| The 504 of the earlier fix, in which one function changes what others read | 207 | 207 |
| 315 with one function as reader and writer | 84 | 80 |

Those four are worker pools that test a variable and later assign it. They now commit its sequential value.
The first attempt took any earlier read for a guard. Then 34 of the 84 committed, among them a lost update.

## Tests

In `reordered_writes.rs`, `ids_and_balances_commit_next_to_conditional_updates_of_local_state` and `large_numbers_are_separate_keys_of_a_local_map` failed without the fix.
`local_read_that_guards_no_write_aborts` has forms that must still abort.

## What remained

The guards also hid real races. [Labels](shared-read-gets-sequential-value.md) later fixed that, and the following.

All 126 record a running balance (`applications/local_sum_aborts_running_balance`). Its values differ between any two orders, so the effects cannot show that a local race is harmless.
Most have a local sum that two statements update, a progress counter that is only printed, or a local array in a worker pool.
Ignoring those would let a function commit a fee that another has yet to add. Telling the two apart needs the flow of values, which the trace lacks. An abort is the lesser harm, so the trace stays.
