# An edited initializer or argument was refused as a change of another field's type

- **Finder:** an independent tester, a model.
- **Script:** `code_edit_counts_as_change_of_type`.

## Symptom

`feeCents = 100` could not become `150` without a higher version, if a field had the type `Shop["feeCents"]`. The same held for a new method beside `keyof Shop`, and for an argument of a
constructor's call that a `Counter` did not use. Release 0.4.0 accepted these deploys.

## Cause

Each type that named a persistent class was identified by its source, with the text of the initializers. A computed bound had the hashes of all arguments of the calls that led to it.

## Fix

The exact evaluation treats a persistent class as an object type, as it did an ordinary one, so `keyof`, `Pick`, `Omit` and an indexed access are compared as types and can widen.
In a hash, a primitive initializer counts by its type, and a library makes results count only through its type arguments.
A bound has only the arguments that it uses. It now has the local variables of a called method too, which it had missed.

Any other edit of a hashed source has [a confirmation](derived-type-changes-unchecked.md).

## Tests

`an_edit_that_keeps_a_derived_type_needs_nothing` and `a_bound_changes_with_the_variables_of_a_method_that_the_constructor_calls` in `crates/script/tests/engine/stored_types/complete_types.rs`. They failed without the fix.

## Costs and limits

A conditional type over a whole class still changes when the class gains a member, and needs the confirmation.
