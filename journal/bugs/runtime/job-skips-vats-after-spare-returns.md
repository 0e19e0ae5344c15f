# A job skipped vats when abandoned spares returned

- **Finder:** an independent tester, which is a model.
- **Scripts:** `replaced/job_skips_vat_when_spare_returns`.

## Symptom

A job ended as `finished`, and 3 of 120 accounts had no call.

## Cause

`openVats` listed as many vats again as it had selected, to omit spares that had been abandoned since. Returned spares pushed selected vats out of that list.

## Fix

It asks for each selected vat by its id.

## Test

`a_job_skips_no_vat_when_abandoned_spares_return_during_a_selection` of `script/tests/engine/jobs.rs`, which failed without the fix.

A deploy before `upgrade finalize` keeps the jobs of 0.4.0, with this bug. The script showed it again in that state, and now finalizes first.
