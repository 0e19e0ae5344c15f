# The second deploy after an upgrade exchanged the arguments of a job of 0.4.0

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/second_deploy_misreads_job_of_previous_release`.

## Symptom

An operator followed the remedy of the refusal, and deployed the change before the next step of the job. An account was charged 500 instead of 3.

## Cause

The deploy looked for jobs without [reservations](deploy-changes-method-of-job-or-task.md) only while the active bundle was of 0.4.0, and such a job made its reservation only after a batch.

## Fix

Each message of a job from a deploy of 0.4.0 refuses an incompatible change, whichever bundle is active. The history of the signature of `visitObject` shows the last such deploy, so no format changes.
Each step that handles such a message under later code makes a reservation first. A cursor holds its own, because the job is in another vat.
A node of 0.4.0 that runs a later bundle stores a reservation without converting it. That timer now refuses any incompatible change until the job ends.

## Test

`a_job_without_a_reservation_is_protected_in_every_step_after_the_next_deploy` and `a_reservation_that_an_earlier_engine_has_stored_refuses_every_incompatible_change` of `script/tests/engine/pending_messages.rs`, which failed without the fix.

## Cost

Each open cursor of a job of 0.4.0 holds one more timer.
