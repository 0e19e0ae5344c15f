# A query failed with an exception that its object's `migrate` throws in no transaction

- **Finder:** an independent tester, a model. The variant with a task was a regression.
- **Script:** `query_fails_on_correct_migration`, also with `--task`.

## Symptom

Until the backfill reached an object, its queries and watches ended with a final `application_error`, if its `migrate` read an index that it had changed, or cancelled a timer that it had set.

## Cause

A query upgrades in memory to find all upgrades that it needs. If that threw, it saved the upgrade's transaction, assuming that this would throw too. But a query updates no index and stores no timer.

## Fix

A query trusts the exception only if it has omitted no write that a migration can read: an index update, a timer or a purge. Otherwise the upgrade's own transaction decides, as for a call.

The first fix deleted the shortcut. A tester then showed that each query of an object whose migration really fails stored two rows, the outcome and the error of an aborted upgrade (`queries_of_failed_migration_store_rows`).

## Test

`a_query_before_the_backfill_succeeds_if_its_upgrade_throws_only_in_memory` failed without the fix. `a_query_starts_no_transaction_for_a_migration_that_throws_on_stored_values` is for the first fix.

## Cost

Each query of an object whose migration fails after such a write commits an aborted upgrade, as each call does.
