# A call that expired during the election of its idle vat was executed

- **Finder:** an independent tester of histories, a model.
- **Script:** `open/history/expired_call_runs_after_idle_election`.

## Symptom

With syncs of 40 ms and `timeout_ms = 20`, 20 of 20 calls to idle vats started up to 147 ms after their 504, and committed.

## Cause

A request was held with its relative timeout, which started again when the hold ended.

## Fix

The wait is subtracted from the timeout of a call or a query, and a request without any time left is not executed. A watch keeps its timeout, which bounds each of its later executions too.

## Test

`call_that_expires_during_the_election_of_its_vat_is_not_executed` in `crates/simulator/tests/scenarios/idle_vats.rs`. Its control, with a longer timeout, is executed.
