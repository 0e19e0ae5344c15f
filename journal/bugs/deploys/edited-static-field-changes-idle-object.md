# An idle object ran an old step or initializer with a later rate

- **Finder:** the `breakapps3` tester, a model.
- **Script:** `applications/edited_static_field_changes_idle_object`. 0.2.0 has the bug.

**Symptom:** after an edit of `static readonly ROYALTY_RATE`, an idle object committed a royalty of 100 instead of 50.

**Cause:** the checks of [edited constants](edited-constant-changes-initializer.md) and [helpers](edited-helper-changes-old-step.md) followed only functions, methods and named constants.

**Fix:** `compiler/src/name_uses.rs` also follows static fields, enum members, destructured constants, and helper classes with their ancestors. Members that the code does not
name can still change. None of these counts as a use of a field, which would have let more deploys pass.

**Test:** `initializers_and_older_steps_keep_their_static_fields_enums_and_classes`. It failed without the fix.

**Costs:** a harmless edit of such code needs the documented self-assignment too.
