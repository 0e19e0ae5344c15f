# A call missed a queued `PersistentMap.set`

- **Finder:** the `applications` tester, a model.
- **Script:** `applications/call_misses_queued_map_write`. It passed three times running after the fix.

## Symptom

Concurrent credits of 700 and 300 committed 700.

## Cause

A `set` is a task. One that an async function made after its `get` waited behind a concurrent call, which read the old entry, and then replaced
that call's write.

## Fix

An operation on a map first runs the queued writes that precede it in serial order, in every frame of the stack (`execution/queued_writes.rs`).
If a task in between must not see the write, that is a race. An `append` also ends the slices that were requested before it.

## Test

`an_operation_sees_the_writes_that_precede_it_in_serial_order` in `crates/script/tests/engine/queued_writes.rs`, seen to fail before the fix.

## Costs, limits and rejected options

Running every write at once would fetch their rows one at a time. One case of `race_without_a_call_or_an_async_function_aborts` now has the
serial result, so it moved to that test.
