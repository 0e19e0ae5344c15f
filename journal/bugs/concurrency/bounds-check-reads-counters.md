# Opposite transfers read their counters, so their calls conflicted

- **Finder:** an independent tester, a model.
- **Script:** `opposite_transfers_read_counters`.

## Symptom

Calls that ran a transfer from A to B and one from B to A under `Promise.all` conflicted with each other, although both counters were far from their bounds. In release 0.4.0 they commute.

## Cause

[The check of bounds](additions-rely-on-interleaving.md) first assumes the least headroom for which the executed additions succeed. Opposite transfers need more in each serial order, so it read the values.

## Fix

The check first adds and subtracts the greatest need of any job (`require_addable`). That changes no value, but widens the range of running sums for which the commit checks the bounds.
It reads a counter only if that addition fails.

## Test

`opposite_transfers_far_from_the_bounds_read_no_counter` in `crates/script/tests/engine/split_jobs.rs` failed without the fix.

## Cost

Such a call needs that much more headroom to commute with others. No format changes.
