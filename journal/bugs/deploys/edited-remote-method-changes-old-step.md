# An old step calls an edited method through a reference

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/edited_remote_method_changes_old_step`.

## Symptom

The step to version 2 runs `this.price = await this.catalog.getPrice()`. Version 3 makes `Catalog.getPrice` return cents, and adds the step `this.price *= 100`.
The deploy is accepted. An idle object commits 70,000, and a called one 700. The same edit is refused for `getRef(this).method()`.

## Cause

`compiler/src/name_uses.rs` follows only the methods of the migrating class.

## Fix

Each statement records the methods, constructors and initializers that it may run in other objects, and the steps that convert what those use. Each deploy compares them with those of the deploys that had the statement.

## Test

`a_pending_step_keeps_the_methods_that_it_calls_through_a_reference` in `crates/script/tests/engine/step_interactions.rs`, with the remedies.

## Costs and limits

Unless the receiver is a field with the annotation `Ref<Class>`, each callable method with that name counts, so a harmless edit can need a
self-assignment. A method whose name comes only from stored data is not seen.
