# An earlier `set` of a map overwrote a later one

- **Finder:** the `language` tester, a model.
- **Script:** `open/language/earlier_map_write_overwrites_later_one`. It passed three times running after the fix.

## Symptom

Two jobs set a price to 900 and then to 10, and the first had made a call that it awaited afterwards. The map committed 900, and their messages 10.

## Cause

A write waited in the queue if its own function had a queued operation, so that `const old = map.get(key); map.delete(key)` reads the entry. The writes of other functions passed it.

## Fix

Every write is visible at once. It first pins the queued reads of its own function that it would change (`script/src/execution/pinned_reads.rs`). They take effect at that moment,
also for the race check, and get their values from a history of the writes that follow.

## Test

`a_write_takes_effect_at_once_and_no_earlier_read_of_its_function_sees_it` in `crates/script/tests/engine/queued_writes.rs`, and `random_applications.rs`, which compares the tester's random
applications with Node.js, including writes between a call and its `await`. Both were seen to fail before the fix.

## Costs and rejected options

A callee that uses an entry which its caller has set since making the call is now a race, as the documentation says. One program that was a race commits.
A pinned scan or size takes time for each write that it must not see, so thousands of concurrent functions that each leave one unawaited across a `set` take quadratic time.
Aborting whenever a queued write passes another function's access was simpler, but refuses jobs that use an entry in one step.
