# `deploy --convert` gave all objects of 0.1.0 one version

- **Finder:** an independent tester, a model.
- **Script:** `open/leads/convert_misreads_objects_of_earlier_release`.

## Symptom

After a rollback to data of 0.1.0, one account had run the step of version 2 and one had not. The conversion left the second in the old unit.

## Cause

That release kept all versions in generation 0, and the conversion took the version of EARLIER.ts for each object.

## Fix

In that generation, `fromVersion` is the version in the object's header. An object below the version of EARLIER.ts aborts and names its deploy, because its fields are unknown.
Aborting every mismatch, as the tester proposed, would have left no source with which the deploy passes.

## Tests

`a_conversion_gives_each_object_of_format_1_its_own_version` in `crates/script/tests/engine/legacy/missed_deploys.rs`, on stored bundles of that release. It failed without the fix.

## Costs and limits

The header has one version for a hierarchy, so such a conversion needs all steps in one `migrate`.
