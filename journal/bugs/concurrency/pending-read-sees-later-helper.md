# A pending read of a map returned the write of a helper that was called later

- **Finder:** an independent tester, a model. It is a regression of [pinned reads](earlier-map-write-overwrites-later-one.md), which no release has.
- **Script:** `open/recent/pending_read_sees_write_of_later_helper`. It passed three times running after the fix.

## Symptom

In a job under `Promise.all`, `const previous = map.get(id); await this.markPaid(id); map.set(id, "shipped")` committed with the helper's value in `previous`. So did `has`, `getSize` and `scan`. Release 0.4.0 aborts.

## Cause

The helper has a strand of its own, so its write does not pin the read. The job's own write then pinned it, and recorded it only at the position of that write, which follows the helper in call order.

## Fix

A pinned read is also recorded at the position that submitted it, like any other read. So the call aborts, as it does without the job's own write.
The record at the write remains: a call that was queued before the frame had a log shares the read's position, and a conflict needs two.

## Test

`a_pending_read_has_its_result_in_call_order_or_aborts` in `crates/script/tests/engine/queued_writes.rs` runs all 14,641 sequences of four steps, in a method and in a job, against their sequential results.
Without the fix, 865 of those 29,282 runs committed another result.

## Costs

117 of those runs had the sequential result and now abort, since the check compares no values. Of the 2,662 runs with three steps on a real node, 34 newly abort, and 0.4.0 aborts each of those too.
