# A new initializer read a field that the same deploy converts

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/initializer_reads_field_of_same_deploy`.

## Symptom

One deploy converts `price` to `{ cents }` in a step, and adds `deposit = this.price.cents * 2`. Stored objects commit `deposit = NaN`.

## Cause

`compare_initializer_inputs` (`crates/bundle/src/schema/initializers.rs`) compared the inputs only with the steps up to the deployed version.
It also skipped an existing field that gains an initializer, and a field that a new step only mutates.

## Fix

Each new initializer is compared with all pending steps, and the deploy is refused unless a new step assigns the field. Running the
initializer after the steps is no alternative: the documented order lets a step use the new field.

## Tests

`a_new_initializer_that_reads_a_field_of_a_new_step_needs_an_assignment`, with the remedies, was seen to fail without the fix.
`a_new_initializer_can_read_a_field_that_no_step_changes` guards against needless refusals.

## Costs and limits

An initializer that is meant to read the earlier value needs a self-assignment. So does one that only writes the other field, and one
whose input a step only passes on, as in `for (const item of this.items)`: the comparison cannot tell those from a read and a change. One case
each in `indirect_changes.rs` and `stored_types.rs` got that self-assignment.

Any assignment is taken on trust, even `+=` or one under
a condition. The comparison goes by names, so it misses an input that is read as in `JSON.stringify(this)`.
`applications/initializer_reads_unmigrated_object` shows both. No fix of them was attempted.

**Later fix:** the engine records what the initializers read. See [the upgrade of one object](../../decisions/deploys/object-conversion.md). The test is `an_initializer_cannot_read_a_field_that_the_migration_changes`.
