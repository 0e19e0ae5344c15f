# An object of 0.1.0 missed a computed initializer

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/computed_initializer_of_first_release_is_lost`.

## Symptom

0.1.0 added `royalty = this.price * 0.1`, and a later deploy changed the rate. An object that had been idle committed 100 instead of 50.

## Cause

0.1.0 kept no history, so no object seemed to lack the field.

## Fix

The history keeps the initializer's hash, and the engine aborts the upgrade of an object that has missed it, until a deploy restores it. Refusing the deploy was
rejected: it would apply to the original fields too, and would block changes of their types.

## Test

`an_object_of_format_1_that_has_missed_a_computed_initializer_aborts`, with the remedy. Seen to fail without the engine's check.

## Costs and limits

The check starts with the deploy of the unchanged source, which the changelog prescribes. No source could restore a hash that comes from the old JavaScript.
