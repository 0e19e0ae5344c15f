# A migration ran within the transaction of its first caller

- **Finder:** the `applications`, `backend` and `leads` testers, models.
- **Scripts:** `open/applications/caller_overwrites_effect_of_migration`, `call_aborts_if_it_causes_the_upgrade` and
  `status_is_active_for_object_that_migration_destroys`, `open/backend/job_fails_on_objects_that_migrate_destroys`, and
  `open/leads/migration_skips_element_of_callers_loop`. Each passed three times running after the fix.

## Symptom

During a backfill, `this.revenue += await till.sell()` overwrote the cash that `Till.migrate` had moved to the caller, and a payroll skipped the elements
that migrations removed from its array. A method saw the frozen constant of an initializer. `getRefStatus` gave `active` for an object that its call then found destroyed.

## Cause

A call upgraded its target in its own frame, so `migrate` read and changed the state of unfinished methods and left its JavaScript values in the fields.
A failure undid the upgrade, and `getRefStatus` did not cause one.

## Fix

Only an `Upgrade` transaction commits an upgrade (`script/src/execution/upgrades/access.rs`). A call, `facet` or `getRefStatus` that meets an outdated object lists it
before any check of the reference. The execution continues in memory to find the other objects, is discarded, and runs again after their upgrades, as a query did already.
The failure of an upgrade goes to the next execution, which throws it at the call, so that `tryCall` still works and an object that only the discarded execution has reached aborts nothing.

Reading the executor showed four ways in which a transaction could then wait for ever:

| Case | Remedy |
|---|---|
| The upgrade of a handler sends to the full channel that this handler blocks | It is exempt from backpressure, like the handler |
| The root's copy of a hot row still shows the object as outdated | The copies that the execution has read are dropped |
| A sequencer meets an outdated object, whose failed upgrade only the executor knows of | The call commits outside the stream. See also [upgrades-starve-their-requesters.md](upgrades-starve-their-requesters.md) |
| The handler that frees memory waits for an upgrade, which waits for memory | An upgrade waits only for the log |

## Test

`crates/script/tests/engine/access_upgrades.rs`, seen to fail before the fix. Its random test compares 1,000 programs before and after the backfill. The executor's
part is in `crates/simulator/tests/scenarios/deploys.rs`; the last two cases of the table have no test of their own.

## Costs and rejected options

The first access runs `migrate` and the method twice, and waits for a second commit. Each call of an object whose upgrade fails records an aborted `upgrade` turn.
Upgrades outlast an aborted call. Restarting only if the migration shares a cell with its caller would have missed the constants and the status.
Stopping at the first outdated object would take one round for each element of a loop.
