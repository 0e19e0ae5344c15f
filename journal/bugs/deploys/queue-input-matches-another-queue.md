# A deploy changed the input of one queue unnoticed if another queue kept that type

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/queue_input_is_checked_against_other_queues` with `--rename`.

## Symptom

The deploy needed no confirmation, and a worker got a pending task of the earlier type.

## Cause

A field of a generic class has the union of the type arguments in all calls of `create`, and that union only widened.

## Fix

A bundle records the content of a built-in collection for each call. A deploy must pair each call with one of its own that has the same or a wider type, apart from calls that it only adds or only deletes. Otherwise the field counts as changed.

## Test

`a_change_of_one_input_needs_a_confirmation_although_another_queue_keeps_its_type` in `crates/script/tests/engine/tasks.rs`.

## Costs and limits

A queue does not store which call has created it. So after the confirmation the dry run still accepts the type of any queue, which the refusal says, and two calls that exchange their types look like two that have moved. Bundles of 0.4.0 do not record the calls.
