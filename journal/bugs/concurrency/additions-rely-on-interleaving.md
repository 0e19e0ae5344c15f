# Additions to bounded counters committed although each serial order violates a bound

- **Finder:** a model, by reading. It was a recorded limit of [the check](../../decisions/concurrency/conflict-serializability.md), and has no script.

## Symptom

With two empty counters that have `min: 0`, one job added to the first and later took from the second, and another did the reverse. Neither can run first, but the call committed.

## Cause

Successful additions commute for the search for a cycle, whatever their signs.

## Fix

`races/bounds.rs` computes how far each job approaches each bound, and what it finally adds. It then runs every job that the headroom and the gains of earlier jobs allow.
If one remains, no order exists, and the call aborts with `unawaited_call`. The first pass assumes the least headroom for which the executed additions succeed, because a commit
can apply them to any such value. If that fails, the commit [requires more headroom](bounds-check-reads-counters.md), and only without that does the call read the counters.

Making additions of opposite signs conflict was rejected: it aborts jobs that each deposit and then pay a fee, for which a `Counter` is the documented remedy.

## Test

`additions_that_violate_a_bound_in_every_order_of_jobs_abort` in `crates/script/tests/engine/split_jobs.rs` failed without the fix.

## Costs and limits

- A call in which one job's addition may rely on another's reads that counter if it is near a bound, and so conflicts with concurrent transactions that add to it.
- The exact question is NP-hard. The check ignores net losses and the order that other conflicts demand, so it can miss a case. The bounds hold at each executed step regardless.
