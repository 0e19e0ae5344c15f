# Objects shared a mutable constant that a library had returned

- **Finder:** the `applications` tester, a model.
- **Script:** `applications/library_constant_shared_by_objects`. It passed three times running after the fix.

## Symptom

A territory that one license was granted, even by an undone call, was committed in another.

## Cause

The compiler froze no constant whose initializer involves a library.

## Fix

Such a constant's plain data is frozen and marked as any constant is. The traversal stops at instances and at objects with functions, which
belong to the library (`js/library-constants.js`). A `Map`, `Set`, `Date` or `Uint8Array` cannot be frozen, so a transaction that copies one
aborts if one has changed.

## Test

`objects_share_no_mutable_constant_that_a_library_returned` in `crates/script/tests/engine/library_state.rs`, seen to fail before the fix.

## Costs, limits and rejected options

A constant that is a library's own object of plain settings is frozen too, and the library's next write to it throws. Read it in a method instead.
