# A serial execution committed the right values in the wrong records

- **Finder:** the `breakapps3` tester, a model.
- **Scripts:** `applications/serial_execution_exchanges_values` and `applications/replay_aborts_correct_calls`. [The fix of reordered writes](reordered-writes.md) had added both bugs.

## Symptom

Three shares went to the wrong payees, in a way that neither JavaScript nor the sequential order gives. An auction had two winners.
Calls that flush a batch, or that add a random key to a message, aborted as races.

## Cause

- The comparison with JavaScript ignored all structure, so each permutation passed. That was thought harmless, but `Deferred` runs a caller's later code first, and is not the sequential order.
- To tolerate random ids, it let any two scalars exchange their counts, also `true` and `false`.
- Any difference under `Deferred` counted as a missed assignment, although that schedule also changes what a function reads before its first `await`.

## Fix

In `script/src/execution/races`:

- `effects.rs` has three levels of agreement: scalars, records, and the order of elements. `Deferred` needs the last. Another schedule needs the records if it depends on
  the caller's later code and a serial execution has them.
- `draws.rs` gives each function the random numbers of the sequential order under every schedule, so counts must be equal.
- The new schedule `ParentFirst` finds a missed assignment. It is valid JavaScript in which a caller's calls end first.

## Tests

Four in `crates/script/tests/engine/reordered_writes.rs`, from `serial_execution_that_exchanges_values_of_local_variables_does_not_commit` on. Each failed without the fix.

## Costs

A log or a sum still takes three executions. Serial numbers now take five, and reordered random numbers one more for each concurrent schedule.
Twelve ways to run jobs, among them `p-limit`, `p-map` and `async-mutex`, ran with eleven kinds of job. Two of the 132 calls aborted before, and two others do now: a pool with a running
balance in which the caller is itself a worker. Functions that need a late constant abort if they push to one array on both sides of an `await`.

## What remained

Until [a later fix](local-variable-gets-sequential-value.md), a function could read the value that a local variable has in sequential order, where 0.2.0 gave it a later one (`applications/local_variable_gets_sequential_value`).

- A later function assigns the variable after a call. Its effects differ between schedules exactly as a running balance does.
- The caller's later code only permutes the elements of an array. Requiring their order was tried: of the 132 calls, three more aborted, and plain logs under `p-map` lost the order of their jobs.
