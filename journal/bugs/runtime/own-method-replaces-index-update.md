# A member's method replaced a private method of `Indexed`

- **Finder:** an independent tester, which is a model.
- **Scripts:** `open/leads/own_method_replaces_index_update`.

## Symptom

A class with a method `updateMembership` got no entry, and that method received the membership with the reference of the index.

## Cause

TypeScript's `private` does not keep a subclass from overriding a method.

## Fix

The helpers of `Indexed` are functions of its module.

## Test

`a_member_can_declare_any_method` of `script/tests/engine/indexes.rs`, which failed without the fix.
