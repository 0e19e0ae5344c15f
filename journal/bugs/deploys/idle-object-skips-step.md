# An idle object missed a step, and the deploy was accepted

- **Finder:** the `operator` tester, a model.
- **Scripts:** `applications/skipped_step_leaves_initializer_value`, also with `--renumbered` and `--counter`.

## Symptom

With a `break` between two steps, an object that went from version 1 to 3 had 0 mills instead of 60.

## Cause

Two special cases looked for an assigned name anywhere below an upper bound. Nothing compared the path of an idle object with that of a called one.

## Fix

[That comparison](../../decisions/deploys/idle-objects.md) replaces them, in `bundle/src/schema/skipped_versions.rs`. Under a condition that the compiler cannot evaluate, the
engine verifies that the migration has used each new field that it names.

## Test

`skipped_steps_give_the_values_of_the_model`, `a_deploy_that_would_give_an_idle_object_other_values_is_refused_with_a_remedy` and
`a_step_that_an_unevaluated_condition_skips_aborts`, all seen to fail without the fix.

## Costs, limits and rejected options

A step that rightly repairs only the objects of one version looks like this mistake, and now needs `this.total = this.total` for the older ones.
