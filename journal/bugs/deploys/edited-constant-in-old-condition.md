# An edited constant changes an old step through a condition or a variable

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/edited_constant_in_old_condition`.

## Symptom

The step to version 2 is `if (this.spent > THRESHOLD) this.bonus = 50`, or `const rate = getRate(); this.fee = this.price * rate`, or `const terms = this.terms; terms.price *= RATE`. Version 3 edits that constant or function.
The deploy is accepted. An idle object commits a bonus of 0, and a called one 50.

## Cause

`compare_field` in `bundle/src/schema/skipped_versions.rs` checks the dependencies only of the statements that name the changed field, and not of their conditions or variables.

## Fix

An edited dependency counts for each statement of the older steps that has it as a direct or indirect input, and for the fields that those change through a variable.

## Test

`an_older_step_keeps_the_constants_of_its_conditions_and_variables` in `crates/script/tests/engine/step_interactions.rs`, with the remedies.

## Costs and limits

A harmless edit needs a self-assignment too. An edit of the code that the latest version's step uses is still taken for a correction.
