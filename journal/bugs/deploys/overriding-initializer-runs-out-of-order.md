# An upgrade ran an overriding initializer out of order

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/overriding_initializer_runs_out_of_order`.

## Symptom

A deploy adds `fee = 0` to a base class, and `rate = 0.25; fee = this.price * this.rate` to its subclass. Stored objects commit `fee = NaN`.

## Cause

The engine ran one initializer for each field, in the order of `Class::fields`. That is the order of the property keys, in which an
overriding field has the index of the inherited one.

## Fix

`list_initializers` (`crates/script/src/application.rs`) takes the generated methods of all classes from the prototype chain, the base class
first. The upgrade decides which fields are new, and then runs each initializer of those. The bundle's layout and code are unchanged.

An overridden initializer now affects stored objects. If another initializer reads its value, the compiler describes the field with both
(`combine_initializers`), so a deploy notices an edit of either.

## Tests

`overridden_and_overriding_initializers_run_in_declaration_order` and
`an_overridden_initializer_is_kept_for_idle_objects_if_another_one_reads_it`. Both were seen to fail without the fix.

## Costs and limits

Such a combined initializer counts as computed, even if both are constants. A deploy does not compare an overridden initializer whose value
nothing reads, and [an upgrade omits it](overridden-initializer-aborts-upgrade.md).
