# A change of a derived type deployed without a version

- **Finder:** an independent tester, a model.
- **Script:** `derived_type_changes_unchecked`.

## Symptom

A collection had entries of `Awaited<ReturnType<Shop["createReceipt"]>>`, and that method called through a `Ref<Item>`. After a deploy renamed a property in the result of `Item.getQuote`,
the stored entries read as `undefined`. Six more forms did the same. Release 0.4.0 has the bug too.

## Cause

The hash of such a type followed members only through a list of syntactic forms. It missed a `Ref` behind a variable or an alias, static members, `this` in a type, merged interfaces and `declare global`.

## Fix

One rule replaces that list: a member counts in every persistent class that the sources mention, if the sources have its name, until nothing new is reached. With `keyof` and a use of results, all public members count.
The hash also has merged declarations, overloads, ambient declarations, the type arguments of base classes, and the local variables of an expression.

The rule counts too much on purpose, so `--accept-change Class.field` confirms that a field whose hashes alone differ is unchanged (`plan/source_hashes.rs`). It works in a hotfix and a revert.

## Tests

`a_rename_is_found_through_each_derivation` and `a_confirmation_accepts_an_edited_source_of_a_type_or_a_bound_also_in_a_hotfix` in `crates/script/tests/engine/stored_types/complete_types.rs`,
and the seeded `accepted_deploys_keep_the_meaning_of_derived_types` in `model/edits.rs`. They failed without the fix.

## Costs and limits

An edit in a reached method without a return type needs the confirmation. Only the hashes in `alternatives` differ, which no release has stored.
The compiler reads only imported files, so a global type from another `.d.ts` file, or one that only `import("...")` names, counts by its name.
