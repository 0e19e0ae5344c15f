# A migration read another object in the middle of its migration

- **Finder:** the `leads` tester, a model.
- **Scripts:** `leads/migration_reads_unmigrated_object`. Each passed three times running after the fix.

## Symptom

`Account.migrate` asked its catalog for a rate, whose `migrate` read the account's new and still empty `cents`, and stored 0 instead of 700.

## Cause

An object counts as current from the start of its migration, so that it can be called back.

## Fix

The engine records the fields of an unfinished object that another object's migration uses (`execution/migration_order.rs`). If the outer
migration then changes one, both are undone with the mechanism of `tryCall`, and the inner object goes first. A cycle aborts.

## Test

`migrations_that_call_each_other_run_in_an_order_that_shows_final_values` and `migrations_that_need_the_results_of_each_other_abort` in `crates/script/tests/engine/migrations.rs`, seen to fail before the fix.
The model of `random_programs_match_the_model` had the old order, and has the new rule now; its programs and seed are unchanged.

## Costs, limits and rejected options

Aborting every call back from a migration was rejected: in the working order, the account also calls the unfinished catalog, so both
objects would be unusable. Each outermost migration now keeps an undo log.
