# An overridden initializer aborted an upgrade

**Finder:** the `deploys8` tester, a model. **Script:** `applications/overridden_initializer_aborts_upgrade`.

**Symptom:** a subclass overrode a new field with a constant, and the base initializer threw on stored state. Each call on the object failed, unlike in 0.2.0.

**Cause:** since 21ee28d8 an upgrade ran each overridden initializer, even if nothing read its value.

**Fix:** `remove_unread_initializers` keeps one only if an initializer up to the overriding one may read the field.

**Tests:** `an_upgrade_omits_an_overridden_initializer_that_no_other_one_reads` and `an_earlier_bundle_omits_an_overridden_initializer_that_only_constants_follow` fail without the fix.

**Limits:** a bundle of an earlier release does not name the fields that an initializer reads, so each computed one counts as a reader until the first deploy. In a current bundle, a reader that does not name the field, such as `{ ...this }`, lacks the overridden value.
