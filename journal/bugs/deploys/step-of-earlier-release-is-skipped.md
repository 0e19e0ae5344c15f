# An object missed a step if an earlier release had deployed the version that it skipped

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/step_of_earlier_release_is_skipped`.

## Symptom

0.1.0 or 0.2.0 deploys version 2. After the upgrade, version 3 adds its step with `else if`, or replaces the earlier step. An idle object commits a price of 50
or 500 instead of 5000.

## Cause

Those formats have no statements, so `compare_field` (`crates/bundle/src/schema/skipped_versions.rs`) accepted any step that changed the field. A history of
0.1.0 has one generation, so nothing was compared.

## Fix

An unchanged `migrate` gets the statements of the new code. Otherwise an idle object must run each later step, and one further statement if the earlier code
used the field. A generation of 0.1.0 is also compared as one of its previous version.

## Test

`earlier_histories::an_idle_object_misses_no_step`. Seen to fail without the fix.

## Costs and limits

A direct conversion cannot be told from the earlier step, so it needs a self-assignment too.
