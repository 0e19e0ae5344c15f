# A new initializer did not replace the `undefined` of a parameter property

**Finder:** an independent tester, a model. **Script:** `open/applications/new_initializer_skips_undefined_parameter`.

**Symptom:** `constructor(public limit: number | undefined = 50)` became `limit: number = 100` without a backfill, and a cleared limit allowed any amount.

**Cause:** the comparison ignored `undefined` under one condition, and the upgrade ran the initializer under a narrower one.

**Fix:** both use `assignability::is_initialized`.

**Test:** `a_new_initializer_replaces_an_undefined_parameter_property` (engine) failed before.
