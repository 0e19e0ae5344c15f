# The first deploy after an upgrade refuses an unchanged enum

**Found by** the `engine4` tester, a model. It is a regression of 6eca45f. Script: `applications/first_deploy_refuses_unchanged_enum`.

**Symptom.** The unchanged source is refused as a change, with a message that names `--accept-changed-source`.

**Cause.** An earlier release derived the guard of an enum from only one of its declarations, and `type_only_modules.rs` takes the additional literals for an edit.
A bundle of 0.1.0 has no definition of an ambient enum, so an object literal with its names counts as that enum before a rename.

**Fix.** The compiler notes which members are ambient or come from a further declaration. The earlier guard may lack the latter if the earlier code has their values, which are compared instead.
For an ambient enum, a definition that the new bundle still has is no candidate. The search of 0.1.0's code now finds further declarations too.

**Cost.** A bundle with such members has a further section at its end. Other bundles keep their bytes.

**Tests.** `the_first_deploy_compares_the_further_declarations_of_an_enum_with_the_earlier_code` and
`the_first_deploy_over_format_1_distinguishes_an_ambient_enum_from_an_object` failed before the fix. The script passes with `--value-import`, `--first-release` and `--ambient --first-release`.

## What remains

The script still fails without options. If the module only supplies types, 0.2.0 stored neither the code nor a guard of the further declarations, and no release did for an ambient enum.
So any check that accepts the unchanged source also accepts their renumbering. A first version of the fix did: after an edit from `Lost = 2` to `Held = 2, Lost`,
a stored `Lost` no longer equaled `State.Lost`. The refusal changes no data, and `--accept-changed-source` overrides it.

A union that repeats a later value, as `State | 5 | 2` does, gets its literals in another order, which is also how an exchange of values shows.

0.1.0 stored no names of an ambient enum, so an exchange of only those passes, [as over 0.2.0](first-deploy-edits-type-only-module.md#what-remains).

**Superseded.** The first deploy no longer compares sources. It [requires a confirmation](../../decisions/deploys/declaration-checks.md) of each enum and tuple label that was not recorded (`script/tests/plans/legacy.rs`).
