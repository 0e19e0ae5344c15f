# Precise types became `any`

- **Finder:** the `applications` tester, a model.
- **Scripts:** `applications/deploy_check_loses_field_type`, `applications/generic_base_class_unchecked`, `applications/guard_accepts_any_value`.

## Symptom

A deploy renamed `sold` within `state = { sales: [] as Sale[] }`, or within the argument of a generic base class, and a right was sold twice.
Guards accepted an object for a string literal, and any class for `Ref<Account & Payer>`.

## Cause

The inference returned `any` for each expression that it did not know, and skipped casts and the annotations of constants. Errors in stored
types were discarded. A type parameter was always its constraint. Enum members were compared only under the same qualified name.

## Fix

Expressions are lazy slots, as types were, and a slot can fail. One function, `require_guard`, decides what a failure means:

| Where | Result |
|---|---|
| A parameter | A compile error |
| An initializer | A compile error that asks for an annotation |
| The annotation of a field, or an initializer that uses a library | An opaque type: the hash of its source and of the declarations that it uses |

Laziness matters because `keyof typeof TABLE` must work whatever the values are. Enum members are matched by name across a renamed enum, and a
number that gets another name is a change. The labels of a tuple and the values of a constant object are compared in the same way.

## Options

| For `z.infer` | Verdict |
|---|---|
| A compile error, with a written interface as the remedy | Refuses our own test of the libraries, and nothing ties the interface to the schema |
| Evaluate conditional types | Needs the generic inference of TypeScript |
| **Compare the source** | Chosen. It also asks for a migration after a harmless change of the schema. The hash is of minified output, and a test pins it |

The new compiler gives the same source a narrower type: `{ kind: "open" as Kind }` was `{ kind: string }`. So an unchanged program would
have been refused. Keeping the old inference for comparison would have doubled the code. Instead the compiler marks the members whose types use
a part that 0.2.0 missed. The first deploy makes their conflicting stored types unchecked, and the engine [checks the values](../deploys/untyped-value-misread.md).

## A second bug

The extended model test renamed an optional nested property twice, the second time without a step, while the object slept. The first step
named the field, so it counted as the conversion, and its result passed the check of the type. Such a change, a renumbered enum and a changed opaque type
now need a step for the latest version (`has_unverifiable_change`).

## Tests

`compiler/tests/compile.rs`, and `stored_types.rs`, `libraries.rs` and `deploy_histories.rs` in `script/tests/engine`. The bundles in
`script/tests/earlier_formats` come from the two released binaries.

## Cost

Bundle format 3. A field such as `rates = Object.fromEntries(...)` needs an annotation. What is `any` in TypeScript without being written, such as
a parameter without an annotation or `new Map()`, stays unchecked: 0.2.0 documented that, and JavaScript modules have nothing else.
