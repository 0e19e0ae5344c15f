# After a burst, transactions that shared a counter or a read committed almost nothing

**Found by** the `scale` tester, a model (D61, K13). Scripts: `scale/shared_counter_collapses_after_burst`,
`scale/shared_read_collapses_after_burst` and `scale/furlong_purchases_collapse_after_burst`.

**Symptom.** After 3 s at 2 to 5 times capacity, payments that added to one `Counter` fell from 2,300 a second to as few as 3, until all load stopped.

**Cause.** Nothing bounded the attempts in flight outside a stream. They passed the recovery timeout, and each recovery and retry cost more than
a commit. Every lock request also scanned all holders of its row, so the counter's leader slowed as the backlog grew.

**Fix.**

- The congestion window of streams now also bounds other cross-timeline transactions (`executor/attempt_windows.rs`). A node has one for all of them, and
  one for each timeline. With only the first, one slow timeline would get unrelated calls refused. With only the others, uniform overload would have no bound.
- The holders of a row are grouped by lock mode, with the sums of their additions, and range locks by range (`leader/locks/row_locks.rs`).
