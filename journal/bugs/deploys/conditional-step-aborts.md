# A correct conditional step aborted every call

- **Finder:** the `programs` tester, a model.
- **Scripts:** `applications/conditional_step_aborts_correct_migration`.
  Each passed three times running after the fix.

## Symptom

After a deploy with `if (from < 2 && this.isMember)`, each object that was no member failed with `invalid_value`. It worked in 0.2.0.

## Cause

[The verification of migrations](deploy-trusts-migration.md) blamed any unused field on a condition that was not a plain upper bound.

## Fix

The compiler follows comparisons with literals, `&&`, `||`, `!`, `else`, `switch` and `return` for each range of versions
(`compiler/src/version_conditions.rs`). The deploy refuses a step that they skip, and the engine has nothing to verify.

## Test

`a_step_can_depend_on_the_stored_values` in `crates/script/tests/engine/conversions.rs`, seen to fail without the fix.

## Costs, limits and rejected options

A migration that uses its parameter in another way, as an argument for example, is still verified, and must use the field for every object.
