# An idle object missed the initializer of a field that became optional again

**Finder:** the `deploys8` tester, a model. **Script:** `applications/optional_field_misses_intermediate_initializer`.

**Symptom:** `limit?: number` became `limit: number = 7`, and then optional again. A called object had 7, and an idle one `undefined`.

**Cause:** `list_retained_absences` asked only whether the deployed type names `undefined`.

**Fix:** the types of all later initializers count, except those that are rolled back. If the field also loses its initializer, the version must rise, because the idle object would not be upgraded otherwise.

**Test:** `a_field_that_becomes_optional_again_gets_the_intermediate_initializer` fails without the fix, and applies the remedy.
