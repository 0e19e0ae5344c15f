# `/v1/query` answered an object for a method that returns nothing

**Finder:** the `clients` tester, a model. **Script:** `clients/http_query_returns_object_for_undefined`.

**Symptom:** the result was `{"$undefined": true}`, which is truthy, instead of `null`.

**Cause:** queries serialized their results in another way than calls, which lacked this rule.

**Fix:** calls, queries and the command line's `--json` share `ResultDocument`.

**Test:** `a_method_that_returns_nothing_gives_null`, which failed before the fix.
