# The first deploy after an upgrade from 0.1.0 refused the unchanged source

- **Finder:** the `deploys4` tester, a model.
- **Script:** `applications/first_deploy_refuses_type_only_module`.

**Symptom:** the deploy was refused if the application imported only types from a module that also has code, such as an enum.

**Cause:** 0.1.0 bundled that module and later compilers omit it, which [the comparison](first-deploy-after-upgrade.md) took for a removal.

**Fix:** a module of format 1 may be absent unless the entry module or the module of a persistent class imports a value from it, directly or indirectly.
A first attempt followed every import, and failed on a real bundle, whose entry module imports all modules for their classes.

**Test:** `earlier_histories::the_first_deploy_can_omit_a_module_that_only_supplies_types`. It failed without the fix.

[Another check](first-deploy-edits-type-only-module.md) finds an edited enum in such a module.
