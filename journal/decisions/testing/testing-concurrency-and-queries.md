# An independent test of concurrent functions and of `static queries`

## Promises

1. A call that commits has the result and the state that it has on Node.js, and those of some order of whole jobs.
2. Jobs with one update each commit.
3. The outcome depends neither on placement, nor on the lane, nor on a pending migration.
4. A query of an unlisted method is refused, and a compiled class exposes no private method.

## Random programs

A generator wrote 2 or 3 jobs over 13 groups of locations, including ranges, lists, counters, `create` and `destroy`. The jobs used `then` chains, generators,
`for await`, `race`, `any`, `allSettled`, nested and shared `p-map` and `p-limit`, `tryCall`, and results that are awaited late. The same source ran on Node.js, concurrently and in each serial
order, and on 5 processes of commit 5ae306ac.

| Run | Programs | Result |
|---|---|---|
| In one vat, in cold vats, and in one of: warm, background lane, tried, beside a sibling, with a migration | 9,600 | 6,734 commits. One aborted only with the migration: find 1 |
| 24 concurrent callers on one object, replayed on Node.js in commit order | 13,075 commits | All equal |
| In one vat, with failed calls that report what they read | 1,600 | 7 commits of no serial order |
| The same programs after the fixes below | 1,600 | None; 46 more abort |
| After the fixes, in all placements and on one object; half of them with 6 kills of a node | 1,200 | 770 commits, and 1,419 on the one object. No difference |

The model on Node.js lacks the rule that a map's write waits behind its own strand's operation, so 7 commits that differed and had such a write were compared only with the serial orders.

## Finds

The random test found only the first, and at first only indirectly: its failed calls returned nothing. The others came from 50 handwritten programs on real packages.

| | Wrong behavior | 0.3.0 | Cause | Fix |
|---|---|---|---|---|
| 1 | `if ((await tryCall(right).requireSold()).ok) return; await right.sell()` sold 3 times, unless the flag was a plain field | The same | The undo unloads the object. Nested values and collections are identified by address or index, which the next load changes | `races/aliases.rs` gives each copy of a field the same locations |
| 2 | `pMap(buyers, pPipe(check, debit, sell))` sold 4 times | Aborts | No strand started in package code | An async function that another package calls is a job |
| 3 | A check of `getRef(this)`, an `await` and `replaceRef` ran 4 times | The same | `getRef` was no read | It is one |
| 4 | `pMapIterable` threw "'return' is read-only" | The same | It assigns methods that a frozen prototype has | `return` and `throw` of an async generator can be overridden |

For 1, counting a failed call as a write of each field that it touches would be shorter, but would abort jobs that only read. The tests are in
`crates/script/tests/engine/execution_order.rs`.

These follow the rule, and stay:

- If a package runs the steps of a job that is no async function, as in `buyers.map(() => pMap(generator(), ...))`, each step is a unit. That sells 4 times, where 0.3.0 aborted.
- A nested `Promise.all` whose inner functions each add to one field aborts if they alternate; 0.3.0 committed it. So do jobs of `pMapIterable` that update a field out of order, because they start in steps of a generator.

## Two failed rules for the generators

`generators_whose_steps_a_package_interleaves_abort` sold 4 times. Two prototypes in `strands.patch` made it abort. Both passed the earlier tests of races, strands and execution order,
and each aborted a correct program, which now has a test.

| Rule | Correct program that aborts | Test |
|---|---|---|
| All steps of one generator that would start a strand share one | A sequential `pMap` whose generator reads the budget that its mapper spends. A generator alternates with its consumer even without concurrency | `generator_that_a_package_runs_sequentially_can_read_the_writes_of_its_consumer` |
| A package's tail call counts as a call by its caller. `pMap` is a plain function that returns the promise of an async one, so it then starts a strand | `groups.map((group) => pMap(group, add))`, where each job updates one field once. That breaks promise 2 | `jobs_of_concurrent_pools_can_each_update_one_field` |

By reading, neither is complete: the first misses a check and a sale in two calls of the mapper, and the second a pool without a tail call. Only the application can tell whether two functions that a package calls
are steps of one job, and it does so by calling the package from an async function. The test confirms that this form aborts.

## The third rule

The first rule failed only because it compared a generator with its consumer. The chosen one compares generators with each other and with nothing else: the steps that packages request of
one async generator share a second vertex in the conflict graph. The program now aborts, and both correct ones commit.

Its cost is that a package which alternates two generators, such as a `zip`, aborts if both write one field in several steps. Callbacks and synchronous generators are no async functions,
so promise 1 does not cover a job that consists only of those.

## Queries and compiled classes

No wrong answer with inherited, empty, added, removed or no lists, facets or nested calls, over HTTP, the CLI and the TypeScript client. Of 324 queries right after 12 deploys that added or removed
a list, 216 through a node that had been paused or killed during the deploy, none used the old bundle. Clusters of all three releases kept their stored bundle's behavior, and
got the rules with the next deploy, also for objects of a compiled class. Three of 17 layouts [still exposed a compiled class](../../bugs/runtime/compiled-class-exposes-private-method.md) whose types `tsc` shows or emits.

## Not tried

Partitions and pauses during the random programs, the order of messages, the Rust client apart from the CLI, and the console.
