# The data types of `vatline` refused every argument

## Symptom

A method with a parameter of the type `ScanOptions<Key>` compiled, and each call failed with `expected never`. So did `CallFailure`, `CallOutcome`, `ErrorCode`, `Placement` and `JobProgress`.

## Cause

The compiler knew the module `vatline` only as a list of its values. It took every type of it but `Ref` for a class such as `Counter`, which cannot be passed.

## Fix

A table of guards in Rust would repeat the declarations, and the next new type would have the same fault. So the compiler embeds the package's declaration file, and evaluates its aliases and interfaces like a library's.

- The types of proxies, such as `Sender`, stay `never`. Their mapped types have no guard, so a public method that declares one, and is only called on `this`, would no longer compile.
- The file counts as a library, so its text does not enter the fingerprint of a field's type. Otherwise a new error code would make a deploy look like a change of stored types.
- `KeyPrefix` was a conditional type, which has no guard. `Readonly<Partial<Key>>` means the same, because `Partial` of a primitive is that primitive.
- That showed a second fault: `Partial` of a tuple left its elements required.
