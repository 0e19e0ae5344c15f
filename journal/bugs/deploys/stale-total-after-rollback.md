# A stale total reached the newer code after a rollback

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/rollback_leaves_total_stale`. Each passed three times running after the fix.

## Symptom

`saleCount` was 1 with 2 buyers after a rollback and the return of the newer code.

## Cause

A field counted as derived from every field that its migration named. The engine refused changes of those, and the check of staleness was waived.

## Fix

The waiver and the engine's refusals are deleted. A field that returns always needs a step that names it.

## Test

`a_field_that_methods_maintain_returns_after_a_rollback_only_with_a_migration` in `crates/script/tests/engine/deploys.rs` has the case, which
was seen to fail before the fix. Two tests of the waiver now expect the refusal, and the same final values.

## Costs, limits and rejected options

The newer code always returns with a higher version. In exchange, rolled-back code can change every field. A narrower waiver has no use: a field can
be stale only if methods write it, and names cannot show from what they compute it.
