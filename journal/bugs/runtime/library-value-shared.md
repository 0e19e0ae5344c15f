# Two objects shared an array that was nested in a zod default

- **Finder:** the `remainders` tester, a model.
- **Script:** `applications/nested_zod_default_shared_by_objects`. It passed three times running after the fix.

**Symptom.** A tag that one new object got was committed in another.

**Cause.** zod retains a default value and returns shallow copies, so both objects held one array until the transaction ended.

**Fix.** The [write barrier](state-outlasts-call.md) marks a value that changes in a later call than the one that created it. A transaction aborts if such a value is in
the fields of two objects. That also covers memoized results. The message recommends `structuredClone`. Node.js shares the array too, so the program is ambiguous.
Freezing the default was rejected, because it would abort a single object that changes its own.

**Test.** `objects_share_no_changed_value_that_a_library_retains` in `crates/script/tests/engine/library_state.rs`, seen to fail without the fix.

**Limit.** Until the transaction ends, the library itself has the changed default, as in Node.js. A copy that is made of it meanwhile has the change.
