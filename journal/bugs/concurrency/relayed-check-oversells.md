# A job oversold if a package or a call of `resolve` passed on its check

- **Finder:** an independent tester, a model.
- **Script:** `relayed_check_still_oversells`. It passed three times running after the fix.

## Symptom

Under `Promise.all`, these committed a stock of -1, as in 0.4.0: `sellIf(pMap(rules, check).then(every))`, `pMap([check()], sell)`, `limit(sellIf, check())` and
`sellIf(new Promise((resolve) => check().then((isOk) => resolve(isOk))))`. The report also names a bare `then()`, which aborted already.

## Cause

The [rule for split jobs](split-job-oversells.md) lost a result at each explicit `resolve(value)` and in each function of a package. p-limit also starts each sale after all checks, so the conflicts seemed to be in call order.

## Fix

A lock's `release(slot)` also calls `resolve` with a value that the waiter binds, so the value does not tell the two apart. Their structure does: a wrapper creates its promise and then starts the code that resolves it,
while a lock is released by code that is older than the waiter, or belongs to another job. `patches/strands.patch` now passes a result on in these cases.

| Case | Example |
|---|---|
| A strand that the creator of a promise has started after it resolves it with a value | `new Promise`, `Promise.withResolvers` |
| A package's function without a strand binds the result. It goes to that function's promise, and to the promise whose executor has led to the function | The result of p-map, `runExclusive` of async-mutex |
| A package's function that is newer than a promise resolves it with the very value that it has just received | A queued job of p-queue |
| A package's function awaits a promise that is older than itself, and then starts a strand | The input of p-map |

A strand that a package delays also counts from the call of that package, both for "all conflicts are in call order" and for "started after the change". It remains a summary if the change was called between its source and itself.
A source must now contain a stale read, or receive one. Before, a refused job that had started a memoized lookup could be joined with the other user of that lookup.

| Rejected rule | Reason, by reasoning |
|---|---|
| Each `resolve(value)` of a strand passes on its result | Aborts a pool of slots, and `acquire` of async-mutex, which resolves with a function |
| A `resolve` of the value that was just received | A refused order's 0 equals slot 0, and `resolve(isOk ? "yes" : "")` is missed |
| Compare with a sequential execution | Correct queues depend on the order: whichever key runs first gets the last item. A barrier would not end |

## Tests

`crates/script/tests/engine/relayed_results.rs` runs 150 seeded sets of jobs in each form. `a_relayed_check_never_oversells` failed without the fix. `complete_updates_behind_a_lock_or_a_shared_lookup_never_abort` has the correct programs.
A single run with 1,000 sets added async-mutex and p-queue. The latter deploys only with its CommonJS dependency converted.

## Costs and limits

Each `new Promise` and each first `await` of a package calls the host once more. That was not measured. These remain, as in 0.4.0:

- A check that resolves the promise of a waiter which it did not create has the events of a lock. `known_issue_a_result_that_is_passed_to_an_unknown_waiter_equals_the_release_of_a_lock` has the pair.
- A package can still hide a check that is a bare call through a reference, or a sale that is a synchronous callback, because neither is a strand. Recording them would need a log in calls without any strand.
- The job that a queue starts after another one belongs to the strand of that one. With p-queue, whose `add` is async, that hides races and aborts correct programs. With a synchronous `add`, only calls from separate async functions aborted wrongly.
- `pMap([1, 2], check).then(sell)` aborts without any other job, because p-map starts the checks after the callback was registered.

The fix caused [two regressions](relay-rule-misses-and-invents-races.md).
