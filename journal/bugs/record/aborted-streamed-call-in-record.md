# The record listed a change for an aborted call of a hot object

**Found by** the `streams` tester, a model (D32). Script: `streams/aborted_streamed_call_records_change`.

**Symptom.** A call added to an untouched `Counter` of another vat and threw. Its turn had `set` from 0 to 0.

**Cause.** An undone addition stays with a sum of 0, so that its bounds are validated. The sequencer turned it into a put, which created the cell. A failed `tryCall` leaves the same addition.

**Fix.** The sequencer drops an addition of 0 to a counter that the branch has locked exclusively. It has checked the bounds against the true value.

**Test.** `coverage::tests::undone_addition_to_a_locked_counter_writes_nothing`.
