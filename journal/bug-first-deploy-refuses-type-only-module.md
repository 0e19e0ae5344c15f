# The first deploy after an upgrade from 0.1.0 refused the unchanged source

- **Finder:** the `deploys4` tester, a model.
- **Script:** `applications/first_deploy_refuses_type_only_module`.

**Symptom:** the deploy was refused if the application imported only types from a module that also has code, such as an enum.

**Cause:** 0.1.0 bundled that module and later compilers omit it, which [the comparison](bug-first-deploy-after-upgrade.md) took for a removal.

**Fix:** a module of format 1 may be absent unless the entry module or the module of a persistent class imports a value from it, directly or indirectly.
A first attempt followed every import, and failed on a real bundle, whose entry module imports all modules for their classes.

**Test:** `earlier_histories::the_first_deploy_can_omit_a_module_that_only_supplies_types`. It failed without the fix.

## What remains

The comparison does not see an edit of such a module (`applications/first_deploy_edits_type_only_module`). The stored shapes still reveal a renumbered enum of a field,
but no renumbered constant object, and for 0.1.0 no enum that is also renamed. 0.2.0 stored neither the module nor the names of that object, so nothing can be compared.
For 0.1.0 the new bundle would have to carry the module. Before this fix those applications needed `--accept-changed-source`, which skips the whole comparison.
