# An earlier release's application with many overrides did not load

**Finder:** the `engine10` tester, a model. **Script:** `applications/overridden_initializers_exceed_load_limit`. It is a regression of e414b54.

**Symptom:** after an upgrade, the load exceeded its CPU limit, and calls timed out until the next deploy.

**Cause:** the engine parsed the whole bundle again for each overridden initializer.

**Fix:** `InitializerInputs` derives the initializers once per load.

**Test:** `a_large_earlier_bundle_with_many_overridden_initializers_loads` fails without the fix.
