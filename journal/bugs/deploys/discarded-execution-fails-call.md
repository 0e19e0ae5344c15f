# A call aborted for rows that only its discarded execution needed

- **Finder:** a tester of applications, a model.
- **Scripts:** `reproductions/discarded_execution_needs_lost_vat` and `reproductions/discarded_migrations_exceed_limit_of_call`. Each passed three times running after the fix.

## Symptom

A call aborted with `timeline_unavailable` for a vat that it skips once an object has migrated. Another aborted with `limit_exceeded` for the rows that 45 migrations scan. Neither upgraded anything, so each repeat failed too.

## Cause

An execution [continues in memory](migration-runs-within-caller.md) to find all outdated objects, and returned their list only when it was complete. A failed fetch ended the transaction before that, and a shortage of heap memory replaced the list.

## Fix

The engine passes each outdated object to the executor with its next fetch (`Turn::list_upgrade`). If the transaction would then fail, or a handler be deferred, it commits those upgrades and starts again.
A shortage of heap memory is discarded with its execution.

## Test

`call_and_handler_commit_if_only_their_discarded_execution_needs_a_lost_timeline` in `crates/simulator/tests/scenarios/deploys.rs`, seen to fail without the fix. It covers both lanes.
`a_call_commits_if_only_its_discarded_execution_lacks_memory` in `crates/script/tests/engine/access_upgrades.rs` failed before the fix too.

## Cost and a rejected option

The failure is first confirmed on a snapshot, so that no stale copy of a hot row can cause a loop. Ending at the first miss after an outdated object would take one round of upgrades for each element of a loop over remote objects.
