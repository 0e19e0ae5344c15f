# A call aborted for the upgrade of an object that it would not use

- **Finder:** an independent tester of the core, a model.
- **Script:** `unused_upgrade_needs_lost_vat`.

## Symptom

A method used a fallback only if an offer was active. The offer's `migrate` destroyed it, and the fallback's needed a lost vat. The call aborted with `timeline_unavailable`, and a second one committed.

## Cause

The [discarded execution](discarded-execution-fails-call.md) listed both objects. The first upgrade that was unavailable failed the call, although the other one had changed what the method reads.

## Fix

An unavailable upgrade starts no further one, and the call waits for those that are running, which include all that it listed earlier. It fails only if none of them has committed or failed, and executes again otherwise.
Each such round settles an object, so the rounds end.

## Test

`upgrade_that_needs_a_lost_timeline_aborts_only_a_call_that_still_requires_it` in `crates/simulator/tests/scenarios/deploys.rs` failed without the fix. It also checks that a call which does need the object aborts.
