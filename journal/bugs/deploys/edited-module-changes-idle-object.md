# An idle object ran an initializer with a later value of another module

- **Finder:** the `breakapps4` tester, a model.
- **Script:** `applications/edited_module_changes_idle_object`.

**Symptom:** an idle object committed a royalty of 100 instead of 50. The rate came from an enum of a compiled package, from `rates[region]` on a namespace import, from an overloaded function, or from the second declaration of an enum.

**Cause:** [the deploy check](edited-static-field-changes-idle-object.md) followed only the first declaration of each name. The guards of a merged enum lacked its later members too.

**Fix:** `compiler/src/name_uses.rs` also follows the top-level statements of each module that it reaches and of its importers, the body of an overloaded function, each export of a namespace that is used as an object, and each declaration of an enum.
For a container of a library, it also follows the calls that initialize the variables of those modules.

**Tests:** `an_initializer_depends_on_namespaces_merged_enums_and_the_statements_of_packages` and `a_renumbered_member_of_a_merged_enum_needs_a_migration`. Both failed without the fix.

**Costs:** more updates of a package need the documented self-assignment while an initializer that uses it is pending.
