# An upgrade ignored an argument of `super`

- **Finder:** the `clients7` tester, a model, as a lead.
- **Script:** `applications/upgrade_ignores_super_argument`.

## Symptom

A deploy adds `constructor(public limit = 5)` to a base class, and `super(9)` to its subclass. Stored objects of the subclass commit 5, which no
new one can have.

## Cause

The compiler took the literal default of a parameter property for the field's initializer in every subclass.

## Fix

`find_super_argument` (`crates/compiler/src/super_arguments.rs`) follows the parameter through the constructors of the subclasses. For a constant,
the subclass overrides the generated initializer method. For any other argument, the deploy is refused unless a step assigns the field.

Describing the field as one without an initializer was rejected: that changes the header of objects that an earlier release stored with the same source.

## Tests

`a_new_parameter_property_gets_the_constant_that_a_subclass_passes` and
`a_new_parameter_property_with_a_computed_argument_needs_an_assignment`. Both were seen to fail without the fix.

## Costs and limits

A subclass that forwards a required parameter needs a step. The arguments of `create` and the body of a constructor still do not apply to stored objects.
