# A call on a hot object set a timer for a method that a deploy was removing

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/streamed_timer_escapes_retirement`.

## Symptom

A call sets a timer depending on a value of a hot object, while a deploy renames the timer's method. A dead node widens the window. The deploy is accepted, and
a prize becomes a dead letter with `method_not_allowed`.

## Cause

A leader checks the retired methods only against the predicted execution. `PreparedBranch::covers` (`crates/transaction/src/stream/coverage.rs`) let the
sequencer's execution add any timer, and any message to a predicted vat.

## Fix

A branch covers a message or a timer only if it was prepared with one of the same class, method and deploy. The next attempt prepares those of both executions.

## Test

`only_a_branch_that_sends_to_a_method_covers_a_message_to_it`. Seen to fail without the fix.

## Costs and limits

A streamed call whose timer was not predicted takes a further attempt, as one with an unpredicted message did. That is not measured.
