# Objects grew past their size limit

Found by the `review` and `transactions` testers, both models (D7). Scripts: `review/object_outgrows_size_limit` and
`transactions/concurrent_writes_exceed_object_limit`.

## Symptom

Sequential calls from another node grew an object to 27 MB, after which no backup succeeded. Concurrent calls grew one to 20 MB. The limit is 8 MiB.

## Cause

The engine took the size from a peek, which nothing validates. The row could be a guess or a stale copy, and lacked the prepared writes of other fields.

## Fix

The estimate is now part of the footprint, as a read of a column that is never stored (`cells/growth.rs`), so no format changes. The leader
refuses such a footprint unless the true row has room for it and for all prepared ones. The retry has the true row, and near the limit
reads all of it, so the engine decides exactly.

A branch can be amended, so it counts as twice its prepared bytes and 1 KiB, and covers no execution that puts more. A streamed call
without room commits alone.

The leader cannot simply refuse every row above the limit. The engine does not check small declared fields and counters, so their retries would never end.

An object that 0.2.0 let grow can be read, shrunk and [backed up](../backup/oversized-object-fails-backup.md).

## Cost

Validation looks for that column in each row of a footprint. The throughput was not measured.

## Tests

The three tests of `scenarios/object_size.rs` cover guessed rows, concurrent calls and streams. Before the fix, no call of any of them failed.
