# An old step creates an object that skips its migration

- **Finder:** the `clients7` tester, a model.
- **Script:** `applications/old_step_creates_unmigrated_object`.

## Symptom

A step runs `create(Wallet, [this.dollars])`. A later deploy raises `Wallet.version` to convert dollars to cents, or edits its constructor.
The deploy is accepted. The wallet of an idle object has 7 cents, and that of a called one 700.

## Cause

The dependency hash of a step (`compiler/src/name_uses.rs`) lacks the constructor and the version of the persistent classes that it creates.

## Fix

Each statement records the methods, constructors and initializers that it may run in other objects, and the steps that convert what those use. Each deploy compares them with those of the deploys that had the statement.

## Test

`a_pending_step_keeps_the_class_of_an_object_that_it_creates` in `crates/script/tests/engine/step_interactions.rs`, with the remedies.

## Costs and limits

Any new step of the created class is refused while the creating step is pending, until that is edited or gets a self-assignment.
