# A serial execution missed a change of a local variable

- **Finder:** the model that fixed [exchanged values](serial-execution-exchanges-values.md).
- **Script:** `applications/local_variable_gets_sequential_value`.

## Symptom

Two functions paid a fee that a third had loaded in the meantime. Node.js and 0.2.0 paid 10, and the engine committed 0. Shares that the caller had reversed came back in their old order.

## Cause

A serial execution committed if some JavaScript schedule confirmed it, also one in which the third function is slow. The engine did not see local variables, so it could not
tell a running balance, which differs because persistent writes have changed places, from a value that differs because of a variable.

## Fix

- If only [sums](updates-without-sequential-order.md) are out of order, the concurrent execution commits. That gives both cases the result of Node.js.
- A replay traces captured variables and local objects (`patches/write-tracing.patch`, `races/locals.rs`). A serial execution whose values differ from the concurrent ones commits only if
  the reads of shared local state have seen the same writes. One that only permutes values needs that for its inputs. Otherwise the next schedule is tried, and then the call aborts.

## Options and wrong guesses

847 generated programs ran on Node.js, and on three nodes before and after the fix.

| Programs | Result | Before | After |
|---|---|---|---|
| 504 in which a function changes local state that others read | Returns what Node.js returns | 157 | 271 |
| | Aborts | 23 | 207 |
| | Another result | 324 | 26 |
| 343 with pools, locks and caches, among them `p-limit`, `p-map` and `async-mutex` | Aborts | 5 | 10 |

In those 26, each function takes a value from one iterator, queue or variable, and does so in sequential order, as with any update.
The five new aborts are handwritten pools whose workers share a cache, and commit serial numbers or a running balance.

| Option | Verdict |
|---|---|
| Abort on any local race | Pools race on purpose. Not built |
| Compare the reads without their strands, since workers exchange roles | Kept. It suffices for handwritten pools and `p-limit` |
| The same within packages | `p-map` scans its finished jobs, so even a log under it aborted. The writes of a package's async functions and jobs are ignored |
| Compare all local accesses if only serial numbers differ | A local maximum next to generated ids aborted. Only inputs are compared then |

## Tests

Six in `crates/script/tests/engine/reordered_writes.rs`, besides those of sums. These failed without the fix: `sum_has_the_local_values_of_javascript`,
`log_of_a_local_value_that_depends_on_the_schedule_aborts`, which also runs the remedy, `results_follow_a_local_array_that_is_reordered`, and
`library_state_counts_unless_only_its_own_async_functions_write_it`.

## Costs

A first execution tests one more flag for each property access, which is not measured. In single runs of a debug build, a call with reordered pushes and six million loop iterations
took 5.4 s instead of 1.2 s. If tracing exceeds a limit, the schedules run again without it, and [local state is not compared](long-call-aborts-reordered-writes.md).
Tracing made 5,000 jobs under `p-map` exceed the CPU limit, since each comparison of two strands walked their ancestors. With jump pointers, a log of them takes 0.6 s instead of 5.6 s.

## What remained

These stayed open until [labels](shared-read-gets-sequential-value.md) were added.

State that only a package's async functions write can still give its sequential value (`applications/package_state_gets_sequential_value`). The third option above was the attempt.
The objects that a package creates while it loads are not traced either.

The `programs4` tester, a model, found two more cases that commit the sequential value. So does a call whose [trace exceeds a limit](long-call-aborts-reordered-writes.md).

- Each function assigns one variable in the same statement (`applications/last_assignment_gets_sequential_value`). The trace has no values, so `last = n` looks like `hasFailed = true`, which must commit.
  A hash of each assigned value would tell them apart for primitives. It was not tried.
- The state is a promise that several functions resolve, or a property of a function or an `Error`. Those are not traced.
