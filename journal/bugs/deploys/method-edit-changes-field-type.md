# An edit in the body of a method was refused as a change of a field's type

- **Finder:** an independent tester, a model.
- **Script:** `method_edit_counts_as_change_of_type`.

## Symptom

With a field of a type such as `keyof Account` or `Omit<Account, "m">`, an edited number in a method of `Account` needed a higher version. Release 0.4.0 accepted it.

## Cause

The fix that added the members of a class to a type's hash included the body of every method without a return type.

## Fix

No stored value has a method, so results count only if the sources of the type can extract one: with `ReturnType`, a function type that constrains its result, a call, or a library. Accessors, and the methods that
they reach through `this`, always count. `keyof` of a class uses only names, and a `Ref` of a union of classes or of `InstanceType<typeof C>` uses no member.

## Tests

`the_body_of_a_method_counts_only_if_the_type_can_use_its_result` in `crates/script/tests/engine/stored_types/complete_types.rs`. It failed without the fix.

## Costs and limits

Other edits still counted as changes: see [code-edit-changes-field-type.md](code-edit-changes-field-type.md).
