# Each scan before a large row read that row from the file

- **Finder:** an independent tester, a model.
- **Script:** `open/stress/handler_with_many_scans_never_ends`.

## Symptom

A handler with 30,000 empty scans of a map, beside six entries of 4 MB, neither committed nor became a dead letter within 60 s.

## Cause

A table finds the end of a range by loading the block with the next key. That block held a row of 4 MB, which exceeds a shard of the block cache. So each scan read and checksummed it again,
on the leader, where the CPU limit of the call does not apply.

## Fix

After a slow scan that found little, the store looks for a large row within a block's distance (`lsm/spans.rs`). It keeps copies of the few entries before that row for as long as the set of tables is unchanged,
and answers scans of those keys from them. The duration decides only what is cached.

| Rejected option | Reason |
|---|---|
| A block cache with larger shards | The library does not expose their number |
| A block of its own for each large row | The library ends a block only after a row, and stored tables would keep their layout |
| Charging each scan with `estimate_seek_bytes` | It would abort correct calls because of unrelated rows |

## Test

`scans_before_a_large_row_stop_reading_its_block` in `crates/storage/src/state/lsm/tests.rs` also compares random scans with a model.

## Costs

Each scan reads the clock twice and takes one uncontended lock for each run. One that is slow and small, as on a cold disk, can read one more block of each run.
