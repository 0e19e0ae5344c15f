# A finished step of `migrate` ran again after its condition had risen

- **Finder:** an independent tester, which is a model.
- **Script:** `raised_condition_repeats_step`, also with `--version-constant`.

## Symptom

A deploy added a statement to `if (fromVersion < 2) { this.balance *= 100; }` and raised both the version and that number. Each balance was multiplied twice.
With `fromVersion < Account.version`, any later step had the same effect.

## Cause

[The check of repetitions](remedy-skips-or-repeats-step.md) compared only unchanged top-level statements without a use of `fromVersion`, and evaluated no comparison with the class's version.

## Fix

`plan/step_parts.rs` splits `migrate` at each test of `fromVersion`. A deploy or a hotfix needs `--accept-change Class` if all innermost statements of a part that the objects have run can run again.
A comparison with `Class.version`, `this.constructor.version` or the initializer of `static version` counts as one that rises with the version.

Two cases need nothing. A new step can repeat the text of a finished one that stays under its own condition. A higher version without a new statement or a changed field can only mean a repetition.

The first rule took any idle copy of the text as the finished step. The seeded test of edits found a history with two equal steps, of which the later one was raised. The copy must now have at least the same bound.

## Tests

The four tests of finished steps that use `REPEATED_STEP` in `crates/script/tests/plans/steps.rs`, and the seeded `accepted_deploys_repeat_no_step_whose_condition_is_raised` in `engine/model/edits.rs`. They failed without the fix.

## Costs and limits

A deploy that deletes a finished step, and has one of its writes in a new step with other changes, needs the confirmation: it equals the mistake.
A statement that is edited while its condition rises is a new one. An unchanged condition with another named constant counts as false, even if that constant rises.

A tester, which is a model, showed those limits with `raised_condition_repeats_step_in_other_forms`: an addition within an object literal or a concise callback, and a condition in a variable or in `? :`.
They stay open, with the test `known_issue_a_raised_condition_repeats_an_edited_statement_or_one_with_an_indirect_condition`. No one rule covers them. Comparing the parts of an expression
would [refuse more correct steps](shared-statement-refuses-new-step.md), since `price: line.price * 100` and a copied property look alike, and the other forms need the values of variables.
