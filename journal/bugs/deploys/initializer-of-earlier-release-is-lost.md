# An object missed an initializer that an earlier release had deployed

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/initializer_of_earlier_release_is_lost`.

## Symptom

0.1.0 or 0.2.0 adds `fee = FEE`. After the upgrade, a deploy changes the unit of the constant and of the field. An idle object commits a fee of 250000 instead
of 2500.

## Cause

`derive_initializers` (`crates/bundle/src/schema`) found only literals. A history of 0.1.0 has one shape, so no object seemed to lack the field.

## Fix

The initializer is taken from the old JavaScript with the constants that it uses. One that is no constant must be unchanged. A constant is also kept if the
first shape may come from 0.1.0.

## Test

`earlier_histories::an_idle_object_misses_no_initializer`. Seen to fail without the fix.

## Costs and limits

The first deploy does not see an edit of a function that an initializer calls, so the changelog asks for a deploy of the unchanged source. A computed
initializer of 0.1.0 remains [a case of its own](computed-initializer-of-first-release-is-lost.md).
