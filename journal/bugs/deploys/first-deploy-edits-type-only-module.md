# The first deploy after an upgrade could renumber an enum that only supplies types

- **Finder:** the `deploys4` tester, a model, for a field. The `leads4` tester, a model, reproduced its lead for a pending message.
- **Scripts:** `applications/first_deploy_edits_type_only_module` and `applications/first_deploy_renumbers_message_argument`, both also with `--first-release`.

**Symptom:** after a second deploy began to use the values, a sold item was read as unsold, and a timer with the argument `Sold` arrived with `Reserved`.

**Cause:** the new bundle lacks such a module, so the comparison of the code did not see the edit. 0.2.0 recorded the names of neither a constant object nor a parameter's enum.

**Fix:** `bundle/src/schema/type_only_modules.rs` compares what the releases did record. A guard has the literals in the order of their declaration, and a bundle of 0.1.0 has the module's code.
The unchanged source with 19 kinds of enum types, each in a field, a collection and a parameter, was accepted over both releases.

**Tests:** `earlier_histories::the_first_deploy_needs_the_unchanged_literals_of_a_type_only_module` and `the_first_deploy_over_format_1_needs_the_unchanged_values_of_a_type_only_module`. Both failed without the fix.

## What remains

Over 0.2.0, an edit passes that exchanges only the names, as from `{ Free: 0, Sold: 1 }` to `{ Sold: 0, Free: 1 }` (`applications/first_deploy_exchanges_type_only_names`).
With such a constant object in a field and such an enum in a parameter, 0.2.0 stored the same 801 bytes for both sources, and no file of the node had a member's name.
So, [as for the labels of a tuple](first-deploy-ignores-packages.md#what-remains), any check that refuses the edit also refuses the unchanged source.

Over 0.1.0, the comparison skips a member whose value is no literal.

**Superseded.** The first deploy no longer compares sources. It [requires a confirmation](../../decisions/deploys/declaration-checks.md) of each enum and tuple label that was not recorded (`script/tests/plans/legacy.rs`).
