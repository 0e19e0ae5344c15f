# A deploy renamed the base class of a running job, which skipped the remaining objects

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/renamed_base_class_breaks_running_job`.

## Symptom

The job reported `finished` after 6 of 20 objects.

## Cause

The deploy searched only for the [reservations](deploy-changes-method-of-job-or-task.md) of changed methods in classes that it kept. The cursor then found no subclass of the stored class name.

## Fix

If a kept class loses a base class, by a renaming, a removal or another `extends`, each job over that base class refuses the deploy.

## Test

`a_deploy_keeps_the_subclasses_of_a_running_job` of `script/tests/engine/pending_messages.rs`, which failed without the fix.
