# Races on local state were judged without their values

- **Finders:** the `clients5` and `programs4` testers, and the authors of two earlier fixes. All are models.
- **Scripts,** in `applications/`: `shared_read_gets_sequential_value`, `last_assignment_gets_sequential_value`, `package_state_gets_sequential_value` and `local_sum_aborts_running_balance`.

## Symptom

Functions under `Promise.all` pushed `100 * amount + getFee()` out of order, and one of them then assigned `fee`. The call committed 600, where JavaScript and 0.2.0 give 610.
The last of several assignments, and the state of an asynchronous package, also got their sequential values. A running balance next to a harmless local sum aborted.

## Cause

The [trace of local state](local-variable-gets-sequential-value.md) counts accesses. To let pools and [caches](local-cache-aborts-reordered-writes.md) commit, it ignores packages and guards,
and 0abd88f took any returned or tested read for a guard. No count shows whether a race changes a committed value, and a running balance differs between any two schedules.

## Fix

One rule, in `script/src/execution/races/flows.rs` and `patches/write-values.patch`. If strands race on any local state and the effects differ, the concurrent and the serial schedule run again with **labels**.
A value that is read from order-dependent persistent state gets one, and each computation hashes it with its other operands. What the call writes, sends and returns is then compared, with labels in place of such values.
A difference rejects the serial schedule. Equality accepts it although its counts differ.

- A label is in the upper half of QuickJS's tag, so it passes through objects, closures and promises without any code.
- A branch on a label, or the bound of a `Counter`, can go the other way. The concurrent schedule then runs with the serial outcomes forced. They are matched by label, then by the arguments of the job, then by strand.
- A second resolution of a promise, and a write to a function, an error or an object of a package, now count as possible races.

## Measurements

18,000 programs from six seeds combined up to 13 ways to run four jobs, among them `p-limit`, `p-map` and `async-mutex`, with persistent steps and uses of local state. They ran on Node.js, and on one node
before and after the fix. A result is wrong unless some order of the steps gives it with the local values of Node.js. Four of the seeds guided the fix.

| Programs | Result | Before | After |
|---|---|---|---|
| 9,036 that commit a racing local value | Wrong | 4,199 | 88 |
| | Aborts | 1,225 | 5,338 |
| 8,964 with harmless local state | Wrong | 0 | 0 |
| | Aborts | 1,207 | 832 |

In those 88, jobs only exchange values in an unconditional update such as `count++`, as the manual allows. Six of the 832 are new: workers with a cache or a maximum that run `(this.groups[key] ??= []).push(...)`
with a running balance. The forced branch skips the creation of the array.

## Options and wrong guesses

| Option | Verdict |
|---|---|
| A hash of each assigned value | It finds the last assignment, but not whether anything uses it. Not built |
| Follow the values of racing local reads | `fee > 0 ? 5 : 0` branches as a cache does, and a lost label would commit a wrong value. Not built |
| Replay the serial values of persistent reads | Each read would need its job, and workers exchange jobs. Not built |
| Labels without job arguments, scans, counter bounds or loops over local sets | 222 of 1,498 harmless programs aborted that had committed |
| A label for each text that joins pushed elements | A cache with such keys aborted. Only a text outside strands gets one |
| Compare only the labels of a result | The highest balance has another label in each order. After the strands, an equal value suffices too |

## Tests

The five from `read_that_the_writer_shares_aborts_if_it_changes_a_value` on, in `crates/script/tests/engine/reordered_writes.rs`. Each failed without the fix.

## Costs

Such a call executes at least three more times. In single runs of 3,000 jobs with a cache and a running balance, a debug build took 0.4 to 1.9 s, and a release build without the fix 0.2 to 0.9 s.
With three million loop iterations they took 9 to 13 s and 4 to 5 s. Other calls pay one more test for each function call and property write, and 16 bytes for each stack frame, which is not measured.

## What remains

The comparison is inconclusive if jobs with equal arguments take different branches on equal labels, if a forced branch leads to an exception, or if a label is lost: in an exception, a failed `tryCall` with strands,
or a strand's copy of what another has written. A race at a guard or between assignments then aborts, even a harmless one. Any other is judged by its counts, and can commit its sequential value
(`applications/unexplained_difference_hides_local_value`). Aborting those too would abort each such pool. Only counts apply if the labels exceed a limit, [are imprecise](equal-labels-hide-local-value.md), or [would be within an upgrade](migration-commits-sequential-local-value.md).

Values with equal labels are not told apart, such as two random ids. A native function that the patch does not list can drop the labels within an array, which aborts the call.

The `engine10` tester, a model, showed that ordinary code loses a label: a later loop over the pushed rows is enough (`applications/loop_over_rows_hides_local_race`).
