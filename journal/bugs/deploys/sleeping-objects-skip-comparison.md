# Two deploys that the model of deploy histories found

- **Finder:** the seeded test `accepted_deploys_give_the_values_of_the_model`, on the production compiler, planner and engine.
- **Scripts:** none.

## Symptom

1. After a rename with a migration, a second rename without one was accepted if no object had migrated yet, and lost the value.
2. A class that stopped declaring its `version`, and declared it again with a new `migrate`, never ran that.

## Cause

1. A generation was compared with the new code, but not the later generations through which its objects will pass.
2. Inheriting a version reset the class to version 1, so its objects looked as after a rollback. And a `migrate` counted as new only if
   the class had never had one.

## Fix

1. A generation gets the conflicts of a later one whose fields its pending steps still use.
2. The class keeps its version, and a `migrate` is new if the deployed code has none and no earlier deploy had the same.

## Test

That test failed for the first, and with 2,500 histories for the second, which `a_class_that_stops_declaring_its_version_keeps_it` now covers.
