# A stale read is a race, whoever uses its result

## Problem

A job can check in one async function and sell in another, as in `sellIf(check())`. No cycle between functions shows that race.
The engine therefore inferred jobs: it followed results through promises, calls of `resolve` and packages.
[Each round of fixes](../../bugs/concurrency/check-through-two-packages-oversells.md) left forms that oversold, and aborted other correct ones.

## Options

- **More inference.** A refused order and a later one have the same accesses as a check and a sale, and a result can pass through a variable.
- **Abort each read that a concurrent function changes later.** It is the simplest rule. It also aborts `check().then(sell)` alone,
  and conditional updates that run in call order, whose result is that of the sequential program.
- **The same, except in call order (chosen).** A package can delay a call, so that call order says nothing about the application's order.
  The exception therefore ends once a package resumes in the caller or in anything that it calls.
- **Exempt functions with the same code.** That would keep conditional updates in pools. It was rejected by reasoning: a check and a sale
  that pass through one wrapper would oversell.

## Decision

Besides the search for cycles, a transaction aborts if a function only reads a location that a concurrent one changes later in the same
phase (`races/phases.rs`). A phase lasts until the caller resumes while none of its functions is running, so it spans the pauses of a pool.
The inference of jobs, and the relays and call times of `strands.patch`, are deleted.

The rule that each function which a package calls is a strand remains. Without it, the workers of a pool form cycles, and `this.paid += n`
in a job of `p-map` aborts.

## Costs

These correct programs now abort, depending on their data:

- A conditional update in one step, such as `if (n > this.max) this.max = n`, if a function that changes nothing precedes one that
  does, out of call order or in a pool. **The earlier documentation called that safe.** `this.max = Math.max(this.max, n)` commits.
- A concurrent function that reads the initial value for a summary, and a generator that `p-map` runs and that reads what its mapper changes.

These races are still not detected:

- The check also writes the location that it reads, or precedes the first concurrent function, or the caller resumes between the end of
  all checks and the start of the first sale.
- The check and the sale are both calls through references or synchronous callbacks of a package. They are the caller's own code.
- All conflicts are in call order. The sequential program then oversells too.

## Tests

In `crates/script/tests/engine/relayed_results.rs`:

- 72 generated ways to pass a check on, with 3 kinds of sale and about 30 seeded inputs each, never oversell.
- 1,000 seeded programs with two phases, under `Promise.all`, `p-map` and `p-limit`, abort exactly if an oracle finds a stale read.
- Both remedies of the error message commit.

The tests of locks, queues and summaries now expect an abort if a job only reads, and a commit otherwise.
