# A namespace failed to load, and static constants were shared

- **Finder:** the `programs` tester, a model.
- **Scripts:** `applications/namespace_constant_fails_to_load`, `applications/static_constant_shared_by_objects`.
  Each passed three times running after the fix.

## Symptom

With a library, `const LOCALES = locales` failed with "cannot freeze module namespace", which worked in 0.2.0. And two objects that started with
a static array, or with one beside a function, committed each other's elements.

## Cause

[The traversal](library-constant-shared.md) took a namespace for plain data, and the application's classes and literals for a library's objects.

## Fix

It stops at namespaces. The compiler lists the application's classes and literals, and the data in their members is frozen.

## Test

`a_constant_can_hold_a_module_namespace` and `data_beside_a_function_of_the_application_is_frozen` in `crates/script/tests/engine/library_state.rs`, seen to fail without the fix.

## Costs, limits and rejected options

Data that a library retains and returns within a method, such as an array nested in a default value of zod, is still shared within a transaction.
