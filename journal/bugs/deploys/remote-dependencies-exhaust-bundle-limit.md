# Edits of a method that steps call exhausted the size limit of a bundle

**Finder:** the `deploys8` tester, a model. **Script:** `applications/remote_dependencies_exhaust_bundle_limit`. It is a regression of af17666.

**Symptom:** with 20 classes of 8 steps each, repeated edits of one method body ended in `limit_exceeded` for `max_bundle_bytes`.

**Cause:** a step stores the hashes of the methods that it may call, so each edit added a shape to the history of each calling class.

**Fix:** among the shapes that differ only in those details, a generation keeps the first, the previous and the new one. A rollback to any other is compared like an edit.

**Test:** `edits_of_a_method_that_a_step_calls_do_not_grow_the_bundle` fails without the fix.

**Remains:** the size of one shape is still the product of its steps and those of the classes that they may call.
A deploy of the script's application takes about 5 s on a busy machine, and with 30 such classes the third deploy exceeded the limit before this fix.
