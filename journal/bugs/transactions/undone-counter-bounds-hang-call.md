# The bounds of an undone counter made a call conflict for ever

Found by an independent tester (a model), with `reproductions/undone_counter_bounds_hang_call`.

**Symptom.** A failed `tryCall` had added 30 to a new counter with `max: 100`, and the fallback put one with `max: 10` in that field. The call executed
about 2,500 times a second until its timeout. As a message handler, it blocked its channel.

**Cause.** An undone addition stays in the footprint with its extremes and bounds, because the execution has learned that it fitted. The next addition to
the cell was merged with it under the intersection of both bounds. No value satisfied that, so each validation reported a conflict.

**Fix.** The bounds of one addition say nothing of another's sums. Additions whose bounds differ merge into one without bounds, and the cell counts as read.
That also covers an unbounded counter or a collection that replaces the undone counter.

**Cost.** Such a transaction conflicts with other additions to that cell. It has also assigned the field, so it did before.

**Test.** The property `additions_with_different_bounds_pass_validation_on_the_count_that_they_ran_on` in `crates/transaction/src/cells/footprint.rs` failed before.
