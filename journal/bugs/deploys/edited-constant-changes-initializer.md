# An idle object ran a computed initializer with a later constant

- **Finder:** the `break-deploys` tester, a model.
- **Script:** `applications/edited_constant_changes_initializer`.

## Symptom

A deploy adds `royalty = this.price * RATE`, and the next one changes `RATE`. An idle object commits a royalty of 100 instead of 50.

## Cause

`keep_initializer` (`crates/bundle/src/schema/initializers.rs`) ignored the functions and constants of an initializer unless a new step used the field.

## Fix

Such an edit is a change of the initializer, and is refused while an object may lack the field. A self-assignment in `migrate` accepts it.

## Test

`a_computed_initializer_keeps_the_constants_that_it_uses`, with both remedies. Seen to fail without the fix.

## Costs and limits

A harmless edit needs that self-assignment too, once for each field.
