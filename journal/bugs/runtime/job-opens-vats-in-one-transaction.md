# One lost vat or large arguments stopped a whole job

- **Finder:** an independent tester, which is a model.
- **Scripts:** `open/backend/lost_spare_stops_job`, `open/backend/large_argument_stalls_job`.

## Symptom

A job stayed `running` and called no object while an unused spare had no majority, or for ever if its arguments had 1 MB.

## Cause

One transaction counted the objects of 32 vats and created their cursors, each with a copy of the arguments. No later vat was selected before it committed.

## Fix

With arguments of over 32 KiB that transaction only counts, and each cursor is created by a timer of its own. A second timer, `splitVats`, follows the count in the same channel. If the count has not committed by then, it was deferred or has failed,
so each of its vats gets a timer of its own and the selection continues. `getProgress` shows the number of those timers.

A timer for each cursor, whatever the arguments, took 4.1 to 4.6 s for 1,000 vats with one object each, against 1.7 s now (development builds on a busy machine).
Counting each vat alone from the start would serialize the activations of idle vats, since the timers of a vat run one at a time. Lowering the limit of `listVats` by the size of the arguments would have made
the bundles of 0.4.0 skip vats. All new fields are optional and no method has changed its parameters, so stored jobs continue.

## Test

`an_unavailable_vat_delays_no_other`, `a_cancellation_does_not_wait_for_an_unavailable_vat`, `a_job_with_the_largest_arguments_finishes` of `script/tests/engine/jobs.rs`, which failed without the fix.

## Cost

One more transaction for each selection. With large arguments, or on a node of 0.4.0, one more for each vat that has objects.
