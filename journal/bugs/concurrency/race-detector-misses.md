# The race detector let a right be sold twice

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/race_unreported_builtins`, `applications/race_in_async_generator`, `applications/k7_race_detector_misses`.
  Each passed three times running after the fix. The last one [has changed](../../decisions/testing/changed-tests.md).

## Symptom

Two buyers under `Promise.all` both passed a check and both paid, if the check used `Set.union`, a `DataView` or one of several other built-in
functions, ran in an async generator, or stood beside a sum, as in `this.balance -= fee; if (this.balance < price) return`.

## Cause

The [detector](../../decisions/concurrency/races.md) had lists of what to report, and treated everything else as harmless. It also let updates change places, although an update can
test what it reads.

## Fix

| Gap | Rule |
|---|---|
| Built-in functions | The engine's one entry for native calls reports a read of each `Map`, `Set`, `Date` and buffer among the operands of a method or constructor. Five functions that use one key are exempt. A view stands for its buffer |
| Jobs | Every job starts a strand, unless it is known only to resume or settle something. So does a request to an async generator that is not awaited at once |
| A test within an update | If such updates ran out of serial order, and one function may have made two, the engine executes the call in sequence, and then once more as at first. The last execution commits only if both make as many writes, and each affected location gets as many writes and ends with the same number (`races/replay.rs`) |
| A caller that overtakes its call | Recording starts with any call that is not awaited at once, if a variable may hold a field's object. An overtaking write races unless both are sums |
| The keys `1` and `"1"` | A location includes the type of its key |

Arrays, plain objects and the writes of buffers are still reported where the engine touches their storage, since a coarser rule would abort
callbacks that use different elements. A test now finds those places: it calls each built-in function on two values of each kind, learns whether the
function reads or writes them, and requires a race for each that does.

## Options for tests within updates

| Option | Verdict |
|---|---|
| Abort on any read beside a sum | Aborts callbacks that each call `withdraw` twice, or a `deposit` that returns the balance. Not built |
| Exempt a second check, a refund or the same code position | Each exemption has a double sale with the same accesses. Not built |
| Track numbers through the interpreter to their comparisons | Every program pays, and copies between objects lose the marks. Not built |
| Commit the serial execution | It runs callbacks earlier than JavaScript does, so it could commit a value that no engine gives |
| **Compare with the serial execution** | Chosen. It needs no guess about what the code means |

Reporting each element that `length = 0` removes was not enough: if the later buyer truncates first, the earlier one removes nothing. The assignment is now an update of the length.

The first version compared every reordered execution, and only computed numbers. Of 17 correct programs it aborted three: two whose functions each make one update that does
not commute, and one that mixes `+=` with a helper's sum. Single updates of separate async functions are a serial order as they are, and are no longer compared.

## Tests

In `crates/script/tests/engine/races.rs`: `every_builtin_function_reports_what_it_reads_and_writes`,
`test_within_an_update_gives_the_sequential_result_or_aborts`, and new cases in four older tests. All six failed without the fix.

## Costs and limits

- A call that is compared executes three or four times. Each execution has the whole CPU limit, and the watchdog's 30 s cover all of them.
- A method that makes calls under `Promise.all` and has used an array or object in a field now records its accesses until those calls end.
- Interleaved updates that do not commute now abort, as do those that depend on the order of `Math.random()` and those of functions that wait for each other.
- Locations of two executions are matched by their numbers, since new objects have other ids. A difference that changes no [updated number](reordered-updates.md) and no count of writes passes.
- A race on a local variable, and the order in which concurrent functions `push`, give the result of Node.js. Both are documented, and worker pools and logs rely on them.
  [A later fix](reordered-writes.md) gives `push` the sequential order, and replaces the comparison.
