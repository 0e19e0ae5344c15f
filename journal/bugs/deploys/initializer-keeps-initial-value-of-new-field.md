# An initializer kept the initial value of a new field that `migrate` filled

**Finder:** an independent tester, a model. **Script:** `open/applications/initializer_keeps_placeholder_of_new_field`.

**Symptom:** `availableCount = this.itemCount` was 0, although `migrate` gave the new `itemCount` the value 60.

**Cause:** the upgrade removed new fields from the recorded inputs of initializers.

**Fix:** it keeps them, with all their readers. A change of a new input aborts the upgrade unless `migrate` has also assigned each reader.

**Test:** `an_initializer_cannot_keep_the_initial_value_of_a_new_field_that_the_migration_changes` (engine) failed before.
