# A job that checked in one async call and sold in another oversold

- **Finder:** an independent tester, a model.
- **Script:** `open/applications/split_concurrent_job_oversells`.

## Symptom

Under `Promise.all`, `this.canBuy(guest).then(... this.sell(guest))` and `this.sellIf(buyer, this.canBuy(buyer))` committed a stock of -1.

## Cause

Each async call was a unit of its own. Both checks before both sales is an order of those units, though of no whole jobs.

## Fix

The engine reports who receives the result of each async call and callback, also through `Promise.all`, `race` and adoption. `races/jobs.rs` joins a strand with the only
sibling that uses its result, if that result can be stale: its strand only reads a location that a sibling changes later. [Queues and summaries](job-rule-aborts-correct-programs.md) are exempt. The search for a cycle is repeated with these jobs.
It can only add aborts, and is skipped where all conflicts agree with call order, since the result is then that of the sequential program.

| Rejected rule | Correct program that it aborts, or race that it hides |
|---|---|
| Join each strand with whoever awaits it | Aborts one queue for each key, as in `tails[key] = add(tails[key])`, when all jobs add to one total |
| Join the users of a shared result | Aborts jobs that share a memoized lookup. One promise that all jobs await would hide each race |
| Count any promise that a sibling resolves | Aborts a semaphore |
| Move the reads of the first strand to the last | Aborts `check().then(sell).then(report)` without any concurrency |
| Join a summary with its jobs | `Promise.all(jobs).then(summarize)` makes all jobs one, which hides their race |

These verdicts are by reasoning. The tests have a case for each.

## Tests

`check_and_sale_in_separate_calls_are_one_job` in `crates/script/tests/engine/split_jobs.rs` has 13 forms of the job, and failed without the fix.
`functions_that_wait_for_each_other_without_a_race_commit` has the correct programs.

## Costs and limits

- A split job whose accesses interleave now aborts as it would in one function, also where the interleaving is harmless.
- A first call that also writes each contested location that it reads is a complete update, and stays a unit of its own. Its accesses do not differ from those of a queue's job.
- Calls that only a local variable connects stay separate, as do the steps of a synchronous generator that a package runs. [A later fix](relayed-check-oversells.md) follows packages and calls of `resolve`.
