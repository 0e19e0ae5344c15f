# The first deploy after an upgrade did not compare packages

- **Finder:** a limit of [the earlier fix](first-deploy-after-upgrade.md), reproduced by the `breakapps3` tester, a model.
- **Script:** `applications/first_deploy_ignores_packages`, also with `--first-release`.

**Symptom:** after a package with a tariff was updated together with Vatline, an idle object committed a royalty of 100 instead of 50.

**Cause and fix:** `bundle/src/schema/source_changes.rs` omitted `node_modules`, and now compares it too. Ten unchanged packages that 0.2.0 had deployed were
accepted again, and so were the two of them that 0.1.0 compiles.

**Test:** `earlier_histories::the_first_deploy_needs_the_unchanged_packages`. It failed without the fix.

## What remains

Exchanged labels of a tuple still pass (`applications/first_deploy_exchanges_tuple_labels`). The sources before and after that edit give the same bundle: deployed by 0.1.0, both
stored the same 740 bytes, and by 0.2.0 the same 831. No file of the node had a label. So each source is the unchanged one of a cluster that stores exactly that bundle, and any check that refuses the edit also refuses the
unchanged source, which is the only remedy. The later deploy, which changes an index, is an ordinary edit.

An unchanged `super.migrate(Math.min(version, 2))` counts as a change, because of the nested parentheses, and needs `--accept-changed-source`.

**Superseded.** The first deploy no longer compares sources. It [requires a confirmation](../../decisions/deploys/declaration-checks.md) of each enum and tuple label that was not recorded (`script/tests/plans/legacy.rs`).
