# A query failed with an exception that its object's `migrate` throws in no transaction

- **Finder:** an independent tester, a model. The variant with a task was a regression.
- **Script:** `query_fails_on_correct_migration`, also with `--task`.

## Symptom

Until the backfill reached an object, its queries and watches ended with a final `application_error`, if its `migrate` read an index that it had changed, or cancelled a timer that it had set.

## Cause

A query upgrades in memory to find all upgrades that it needs. If that threw, it saved the upgrade's transaction, assuming that this would throw too. But a query updates no index and stores no timer.

## Fix

That shortcut is deleted. Only an upgrade's own transaction decides whether it fails, for a query as for a call.

## Test

`a_query_before_the_backfill_succeeds_if_its_upgrade_throws_only_in_memory` failed without the fix.

## Cost

Each query of an object whose migration really fails commits an aborted upgrade, as each call does.
