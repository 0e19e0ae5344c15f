# A new step was refused because it shared a statement with a deleted one

- **Finder:** an independent tester, which is a model. It was a regression of [the check of raised conditions](raised-condition-repeats-step.md).
- **Script:** `new_step_with_shared_statement_is_refused`.

## Symptom

A deploy deleted the finished step and added another, as the manual says. Both logged `"migrated"`, or both ended a loop with `this.prices.set(key, price)`. The deploy was refused, and the advice to delete that statement would have skipped a write.

## Cause

The check identified a statement by its innermost expression statements alone, and one repeated statement sufficed.

## Fix

A statement repeats only with the same inputs: the tests and loops around and within it, and the declarations that it names. Calls of `console` do not count.
A plain call of a function, or of a method of `this` or of a variable, counts only if the rest of its step repeats too. The refusal now says to confirm it if the new step needs the statement.

Requiring the whole step for every statement was rejected. It would accept `balance *= 100` again whenever another statement of its step is corrected.

## Tests

`a_new_step_can_share_a_log_line_a_helper_or_a_write_of_other_values_with_a_deleted_step` and `a_repeated_write_or_a_whole_repeated_step_needs_a_confirmation` in `crates/script/tests/plans/steps.rs`. Both failed without the fix.
The four earlier tests of finished steps used `console.log` as the step, and now use an increment of a field.

## Costs and limits

These edits equal the mistake, and still need `--accept-change`: the same write with the same inputs, a deleted step of only a call that the new one makes too, and a bound that becomes a named constant.
A raised condition is no longer found if the deploy also edits or removes an input of the statement, or edits the step around a plain call.
