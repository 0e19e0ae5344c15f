# `super.migrate` skipped or repeated the step of a base class

- **Finder:** an independent tester, a model.
- **Script:** `open/applications/super_migrate_silently_skips_base_step`.

## Symptom

The call did nothing although the base class was new or kept its version, so 500 dollars became 5. `super.migrate.apply(this, values)` ran the step twice.

## Cause

The compiler disabled each direct call under a versioned base class, and no other use. No plan checked that the runtime makes the call instead.

## Fix

The compiler disables every use of `super.migrate`. A deploy is refused if a `migrate` that runs has such a use, and the base class's statements do not run.

## Tests

`a_disabled_call_of_a_base_class_without_a_step_needs_a_confirmation` in `crates/script/tests/plans/steps.rs`, `an_indirect_call_of_super_migrate_repeats_no_step` in `crates/script/tests/engine/deploys.rs`,
and the random test in `deploy_histories/step_sequences.rs`.

## Costs and limits

A subclass that calls `super.migrate` from habit must remove the call when only its own version rises.
