# The first deploy after an upgrade could reorder definitions or redirect an `export *`

- **Finder:** a lead from reading, reproduced by the `migrations4` fixer, a model.
- **Script:** `applications/first_deploy_reorders_definitions`, also with `--star` and `--first-release`.

**Symptom:** an idle object committed a price of 100 instead of 50.

**Cause:** [the comparison](first-deploy-after-upgrade.md) took the definitions as a set. It identified a module by that set, so all modules that only re-export were equal.

**Fix:** it follows the imports and exports of both bundles together, from the entry modules, and requires the same definitions in the same order in each pair.
The unchanged applications in the repositories of 0.1.0 (17) and 0.2.0 (27, one with npm libraries) were deployed by their release and were then accepted.

**Test:** `earlier_histories::the_first_deploy_needs_the_order_of_definitions_and_the_sources_of_star_exports`. It failed without the fix.
