# A tried call had an outcome that it does not have in sequence

- **Finder:** the `breakapps3` tester, a model.
- **Script:** `applications/tried_call_hides_reordering`. 0.2.0 has the bug.

**Symptom:** a caller committed "declined" for a payment that succeeds in sequence. Another sold stock that a later function had refilled.

**Cause:** the detector of a failed call was dropped unchecked. Additions to a `Counter` commuted whatever its bounds.

**Fix:** a failed tried call starts [the serial executions](reordered-writes.md) if it has a race or a reordered write, or if an earlier function was still waiting.
Additions to a bounded `Counter` commute only if they have one sign.

**Tests:** `tried_call_has_its_sequential_outcome` and the next two in `crates/script/tests/engine/reordered_writes.rs`. Each failed without the fix.

**Costs and limits:** such calls execute at least three times. If a caller and its function both throw, the error is the one that JavaScript reports.
Of 5,600 generated programs with failing functions in a tried call, 8 that had the sequential error now abort or have another true one.
