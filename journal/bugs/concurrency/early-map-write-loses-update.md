# Three concurrent updates of a map entry lost one

- **Finder:** the `programs` tester, a model.
- **Scripts:** `applications/lookup_returns_overwritten_queued_write`, `applications/call_hides_queued_write_from_detector`.
  Each passed three times running after the fix.

## Symptom

Credits of 1, 10 and 100 committed 101. That came with [early writes](../runtime/call-misses-queued-write.md); 0.2.0 aborted. In both versions, a credit
replaced a concurrent `set` if a failed `tryCall` had written the entry.

## Cause

1. A lookup returned a queued write that had run early, although a call had replaced it since.
2. A lookup that ran one queued write counted as current, even if it missed another.
3. The detector kept the write that ran last. One within a call has that call's earlier time, and hid a write that a lookup had missed.

## Fix

A write that has run is read from the turn. A lookup is current only if all queued writes of its entry have run. The detector keeps the write
with the latest time.

## Test

`concurrent_updates_of_one_entry_have_the_result_of_some_order_or_abort` in `crates/script/tests/engine/queued_writes.rs`, which runs
all 19,683 triples of 27 operations, seen to fail without the fix.

## Costs, limits and rejected options

Of 24,765 random programs on one node, those with a result of no order were 1,805 in 0.2.0, 362 before this fix and 0 after it. Commits rose
from 14,373 to 14,525, but 14 programs that had the serial result now abort. A first attempt also aborted a call's second lookup of an entry.
