# Before the finalization, a subclass replaced a private method of `TaskQueue`

- **Finder:** an independent tester, which is a model.
- **Script:** `subclass_overrides_private_method_of_queue`.

## Symptom

At cluster version 1, a subclass with a method `deleteTask` passed its type check and its tests. After its deploy, each report of a result aborted, so no task finished.

## Cause

It was a regression of [deploying the classes of 0.4.0](built-in-classes-precede-finalization.md). Their queue has four `private` methods, which the types of the current class do not declare.

## Fix

Those methods have `#` names. They are neither stored nor callable, so no format changes. Each of the queue's fields is also one of the current class, and an application cannot extend the classes of jobs.
Refusing the names would have refused a correct program.

## Test

`a_subclass_replaces_no_private_method_of_the_queue_of_cluster_version_1` in `crates/script/tests/engine/tasks.rs`. It failed without the fix.
