# A deploy missed a change of a type behind `import("...")` or in a `declare module`

- **Finder:** a model, by reading. A test confirmed it.

## Symptom

A deploy renamed a property in the type of a field, and was accepted without a migration.

## Cause

The compiler read no file that only an `import("...")` in a type names. It evaluated an interface without the members that a `declare module` adds.

## Fix

It reads those files after all others, and never deploys their code. The source that identifies such a type includes the named declaration. An interface that a `declare module` of the application can extend is identified by its source, with those extensions.
Only the alternatives of a field change, which release 0.4.0 does not record.

## Test

`a_type_behind_an_import_type_or_in_a_module_augmentation_is_compared` in `crates/script/tests/plans/fields.rs`. It failed without the fix.

## Costs and limits

Each edit of such a type needs a higher version or a confirmation, even a widening. A declaration file that nothing imports is still not read: the compiler uses no `tsconfig.json`, and counting an unknown name as changed would refuse unchanged source.
