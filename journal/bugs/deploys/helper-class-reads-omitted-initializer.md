# An upgrade omitted an overridden initializer that a helper class read

**Finder:** the `engine10` tester, a model. **Script:** `applications/helper_class_reads_omitted_initializer`. It is a regression of e414b54.

**Symptom:** with `rate = 2; fee = new Pricing(this).computeFee()` in a base class and an override of `rate`, stored objects committed `fee = NaN`.

**Cause:** the fields that an initializer uses lacked the names in helper classes.

**Fix:** they include all names that the initializer reaches. That can also refuse more deploys, with the existing remedy.

**Test:** `an_overridden_initializer_runs_for_a_reader_in_a_helper_class` fails without the fix.

**Remains:** the `history11` tester, a model, got `NaN` with `this[Key.Rate]` and `({ rate } = plan)`, where 0.2.0 gives the equally wrong 50: `applications/indirect_read_of_omitted_initializer`. No fix was attempted.

**Later fix:** all initializers of a new field run. See [the upgrade of one object](../../decisions/deploys/object-conversion.md). The test is `an_overridden_initializer_runs_however_its_field_is_read`.
