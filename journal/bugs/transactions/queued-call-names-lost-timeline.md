# A call that never ran aborted its transaction for a lost timeline

Found by the `audit` tester, a model. Script: `history/unexecuted_call_names_lost_timeline`.

## Symptom

In `Promise.all([license.checkAvailability(), account.addAmount(1)])`, the first call throws, so the second never runs. The transaction still got
a final `timeline_unavailable` for the account's timeline, unless the license was on the root's node.

## Cause

While one operation lacks a row, the engine requests those of the queued ones too. The executor failed if any of their timelines was lost.

## Fix

Only the timeline of the first miss, `Needs::blocking_timeline`, can fail a round. The fetches of other lost timelines are dropped. If such an
operation does run, its miss is the first of a later round. The same rule applies to an oversized scan.

Turning those requests into prefetches was rejected. Prefetches can be dropped or cut short, and a job probes each operation once, so a wide
`Promise.all` would take a round for each row.

## Test

`queued_operation_that_never_runs_aborts_no_call_for_its_timeline` failed before the fix.
