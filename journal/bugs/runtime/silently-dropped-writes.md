# A changed copy of an entry and a non-enumerable property were dropped without an error

- **Finder:** the `applications` and `leads` testers, models.
- **Scripts:** `applications/changed_entry_copy_unreported`, `leads/non_enumerable_property_dropped`. Each passed three times running after the fix.

## Symptom

A sale committed without its flag if a helper had set the same entry before. A property from `Object.defineProperty` was gone in the next call.

## Cause

Each `set` forgot all copies of its entry. The encoder listed only enumerable properties.

## Fix

The other copies of a replaced entry are kept, and checked at the end. The encoder refuses a property that is not enumerable.

## Test

`a_copy_is_checked_after_its_entry_has_been_set` and `a_property_that_is_not_enumerable_is_refused` in `crates/script/tests/engine`, seen to fail
before the fix.

## Limits

A copy is forgotten once its entry is deleted or set to a new object, which may derive from it, or once any collection stores it. Checking it even
then would abort `copy.count++; map.set(key, { ...copy })` in a loop, and the documented use of a copy after its entry has been replaced from it.

The first version refused every such property. The `programs` tester found that this broke returning `z.toJSONSchema(...)`, which hides an object of
methods. Functions and objects with methods are no data, so they are still left out; `hidden_methods_of_a_result_are_left_out` failed before that change.
