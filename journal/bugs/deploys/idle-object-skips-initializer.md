# A step converted the new initializer of an idle object

- **Finder:** the `operator` tester, a model.
- **Scripts:** `applications/idle_object_skips_intermediate_initializer`, also with `--rename`.

## Symptom

One deploy added `credit = 250`, and the next had `credit = 2500` and multiplied it by 10. An object that was idle in between got 25000.

## Cause

The engine had only the deployed initializers.

## Fix

The compiler prints each constant initializer as a closed expression. A deploy that changes or removes one stores it with each generation whose objects may
lack the field. The engine evaluates the first one after the deploy in the object's header. Other initializers are compared by hash, and refused if an idle
object needs one. See [Idle objects](../../decisions/deploys/idle-objects.md).

## Test

`an_object_gets_the_first_initializer_that_it_has_missed` and `changed_initializers_give_the_values_of_the_model`, both seen to fail without the fix.

## Costs, limits and rejected options

Only expressions that cannot fail are kept, because no later deploy could correct one that does. Of a bundle of 0.1.0 or 0.2.0, only the literal numbers,
strings and booleans of the last deploy are known.
