# A new optional property or field got a value that a caller had stored

**Finder:** an independent tester, a model. **Script:** `open/applications/new_optional_property_reads_caller_value`.

**Symptom:** a client passed `credit: "99"` in an object whose type lacked it. A later deploy added `credit?: number`, and `addCredit(1)` committed "991".

**Cause:** the comparison assumed that code stores no undeclared property, but guards allow them. New optional fields were checked only in classes of releases up to 0.3.0.

**Fix:** the comparison reports each use of that assumption. `Conversion::new_properties` has the stored type with those names as `undefined`, and an upgrade aborts if the object has
such a value before and after `migrate`. The dry run checks each entry that `migrate` has not written. `--accept-change Class.field` replaces this by a check of the type. A check of the type alone would pass
a planted `isVerified: true`, and would refuse unrelated values that a cast has stored. Each new optional field that is not private gets the check of a new field.

**Tests:** `a_new_optional_property_does_not_get_a_value_that_a_caller_has_stored`, `a_new_optional_field_does_not_get_an_undeclared_value` and `random_edits` (engine) failed before.

**Cost:** such a deploy has a dry run and a backfill, and cannot be a hotfix. The built-in classes are exempt, so unchanged source needs neither.

**Remains:** only the dry run reads all entries of a collection.
