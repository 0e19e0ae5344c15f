# Concurrent functions committed the order of their execution

- **Finder:** the `applications` tester, and a tester of [the first fix](reordered-updates.md). Both are models.
- **Scripts:** `applications/reordered_updates_keep_execution_order`, and the case `pushInOrder` of `applications/k7_race_detector_misses`. Each passed three times running after the fix.

## Symptom

Two invoices had the price that only the first has in sequence. A waiting list, the last of two assignments, ids and messages followed the order in which the
functions happened to finish. So did the winner of a `tryCall` on a bounded `Counter`.

## Cause

The manual promised that functions read what they would read in sequence, and also said that updates take effect in the order in which they run. An update reads, so
both could not hold. The engine committed the concurrent execution, and compared only its updated numbers with a serial one.

## Fix

If any write other than an addition to a `Counter` or a `set` of another key runs out of order, that execution never commits. The engine looks for one in which the
detector finds no such write (`script/src/execution/races/replay.rs`), and commits that.

A serial execution alone is not safe. With `count++` before the first `await` and `total / count` after it, it pays amounts that no JavaScript engine gives.
So it must have the same scalars, in any locations, as an execution that JavaScript allows (`effects.rs`). That comparison need not be exact to keep the promise: an
error in it either aborts, or commits the sequential result. [That proved false](serial-execution-exchanges-values.md) for `Deferred`.

| Schedule, in order | Needed by |
|---|---|
| `Concurrent` | The comparison |
| `Eager` | Most programs. It is the literal promise |
| `Lazy` | `const promise = job().then(() => running.delete(promise))` |
| `Deferred` | [A variable that is assigned after the functions start](late-constant-aborts-updates.md) |
| `Prioritized` | Values that depend on the order, such as a running balance. It only answers the earliest function's calls first, so it is valid JavaScript |
| `Immediate` | A sum that overtakes a call back into its object, which aborted although the manual allows it; a function that waits for a later one |

## Options and wrong guesses

Sixteen ways to run jobs, among them `p-limit`, `p-map` and `async-mutex`, ran with three kinds of job, for 6 and for 5,000 jobs, on three nodes.

| Option | Verdict |
|---|---|
| Abort on any difference from the serial execution | Aborts each log and each generated id. Not built |
| Commit the serial execution unchecked | Silently changes a correct program that shares a variable. Not built |
| Watch local variables | The interpreter has no hook for them, and pools race on them on purpose. Not built |
| `Lazy` first, as before | A pool's second worker has taken its job before the first takes all others, so that job comes last. `Eager` is first, and ends after 100 times the events of the first execution, since it makes some pools loop for ever |
| `Prioritized` only as a witness | A pool with a running balance aborted. It now commits, one worker after another |
| End at a schedule that exceeds a limit | 5,000 jobs under `p-map` failed, as they did before this fix and did not in 0.2.0. The next schedule is tried |
| Accept a waiting function under `Eager` | Functions behind a promise that their caller resolves kept the order of execution. That tolerance is now last |

Of those 96 calls, 0.2.0 commits all, the code before this fix 70, and this one 88. Six of the others have no sequential order. Two are a pool whose jobs update a field
before their first `await`, and whose result is a string that shows their order.

## Tests

`crates/script/tests/engine/reordered_writes.rs`. All ten failed without the fix. Six older cases [have changed](../../decisions/testing/changed-tests.md).

## Costs and limits

- A call with reordered writes executes three times, and up to seven. That now includes those whose functions each make one update. Other calls pay a test for each write and a count for each job. Neither is measured.
- A program aborts if its values depend on the order and a function overtakes an earlier one before its own first call, as in `if (needsCheck) await check(); this.last = name`. 0.2.0 committed the order of execution.
- A caller that starts a function and then pushes to the same array now finds its element last.
- Local variables stay unchecked. Under `Prioritized`, a race on one can end otherwise than in 0.2.0, as it would in Node.js with other delays.
