# The race check missed a read through a prototype

- **Finder:** an independent tester, a model.
- **Script:** `open/leads/race_through_prototype_loses_update`.

## Symptom

Two jobs read `Object.create(this.settings).limit`, awaited a call, and wrote `this.settings.limit`. One update was lost.

## Cause

The lookup of a property, and its three fast paths in the interpreter, reported only the first object of the prototype chain.

## Fix

They report each object that they visit (`patches/watched-objects.patch`). That costs one test of a flag for each step along the chain.

## Test

`read_through_a_prototype_is_checked` in `crates/script/tests/engine/split_jobs.rs` failed without the fix. It also covers `in`, `for...in`, elements and a shadowing property.
