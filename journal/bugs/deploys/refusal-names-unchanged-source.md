# The unchanged source over release 0.2.0 was refused with the remedy to deploy it first

- **Finder:** an independent tester, a model.
- **Script:** `unchanged_source_of_release_0_2_is_refused`.

## Symptom

If an object of 0.2.0 had an undeclared property, the first deploy was refused with "deploy the unchanged source first", also for that source.

## Cause

The compilers of two releases never produce the same bundle, so a plan cannot recognize the unchanged source, and that remedy never worked.

## Fix

The refusal names the two remedies that work: deleting the value in `migrate`, and `--accept-change`. The refusal itself stays, because an undeclared value cannot be told from a renamed one.

## Tests

`the_first_deploy_over_format_1_needs_a_confirmation_for_an_undeclared_property` in `crates/script/tests/engine/legacy/first_deploys.rs` applies both remedies. It was extended after the fix.

## Costs and limits

A dry run names one field at a time.
