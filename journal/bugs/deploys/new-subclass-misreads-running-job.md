# A new subclass was not compared with the arguments of a running job

- **Finder:** an independent tester, which is a model.
- **Script:** none; it was found by reading.

## Symptom

A deploy could add a subclass that overrode the method of a running job with other parameters. Its objects then failed or misread the arguments.

## Cause

A deploy compared only the methods of classes that the active deploy had.

## Fix

For each class that gains a base class, each overridden method is compared with that of the active base class, by the rules for pending messages. A difference looks for the [reservations](deploy-changes-method-of-job-or-task.md) of jobs over that base class.

## Test

`a_new_subclass_must_read_the_arguments_of_a_running_job` of `script/tests/engine/jobs.rs`, which failed without the fix.
