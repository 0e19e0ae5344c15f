# The search for a race was outside the limits of a call

- **Finder:** an independent tester, a model. It was a regression of release 0.4.0.
- **Script:** `open/language/race_check_exceeds_cpu_and_memory`.

## Symptom

Two concurrent functions that shared nothing made a call of 0.4 s take 17 to 53 s of CPU time, and more memory than the node's budget.

## Cause

`find_race` built edges between the positions of one strand, which can form no race. It neither charged its graph nor checked the clock.

## Fix

It skips a location that one strand accesses in call order, and adds no edges where all branches are ordered, since the links in call order imply them.
The rest of the graph counts toward the heap until the search ends, and the clock is checked for each location. The script's call commits after 1.1 s of CPU time at 98 MiB, in a development build.

## Test

`search_for_a_race_counts_toward_the_heap_until_it_ends` in `crates/script/tests/engine/limit_accounting.rs` failed without the fix.

## Cost

A call whose concurrent functions make millions of accesses of shared locations can now end with `limit_exceeded`.
