# The first deploy after an upgrade missed edited imports, and refused unchanged sources

- **Finder:** the `breakapps4` tester, a model, in part from a lead.
- **Scripts:** `applications/first_deploy_ignores_imports` and `applications/first_deploy_refuses_unchanged_source`.

**Symptom:** importing another rate under the same name gave an idle object 100 instead of 50. Six constructs, among them `enum State { Unknown = -1 }` from 0.1.0, were refused with the advice to deploy the unchanged source.

**Cause:** [the comparison](first-deploy-after-upgrade.md) skipped imports and exports. It undid two of the compilers' rewrites, on text, and took the first `)` for the end of `super.migrate(...)`.

**Fix:** `bundle/src/schema/source_changes.rs` compares each imported and exported name. It identifies a module by its definitions, so files can still move. `rewrites.rs` finds the rewrites in the syntax tree.

**Tests:** `the_first_deploy_needs_the_unchanged_imports_and_exports` and `the_rewrites_of_a_later_compiler_are_no_change_of_the_source`. Both failed without the fix.

**Costs:** moving a definition to another module can now count as a change.
