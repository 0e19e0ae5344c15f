# Limits counted replaced and undone writes, repeated lookups and undone vats

- **Finder:** an independent tester, a model. Another found the undone vats by reading.
- **Script:** `open/language/write_limit_counts_replaced_and_undone_writes`.

## Symptom

A call that set one entry of 82 KB 800 times, or that made 59 failed tried calls of 500 KB, aborted for exceeding 24 MiB of writes.

## Cause

`written_bytes`, `read_key_bytes` and `new_vat_count` only grew.

## Fix

`execution/volume.rs` counts only the last write of each map entry and count, and each looked-up key once. An undone call restores the total.
A savepoint that is rolled back restores the number of new vats, and offers its spare vats again, so that they do not count as participants either.

## Tests

- `write_limit_excludes_replaced_and_undone_writes` in `crates/script/tests/engine/limit_accounting.rs`.
- `undone_vats_are_offered_again_and_do_not_count` in `crates/transaction/src/cells/workspace/savepoints.rs`.

## Costs and limits

Each `set`, `delete`, `append` and lookup has one more insertion into a hash table. Replaced writes still count toward the memory of the call, because pinned reads and undo logs can retain them.
