# One query that timed out made its node refuse every large call

- **Finder:** an independent tester, a model. A regression of 04bdd943.
- **Script:** `expired_query_blocks_large_commits`.

## Symptom

A query with over 256 KiB of keys timed out beside a call of 16 MB. The idle node then refused such calls for good, and kept one running transaction.

## Cause

The oldest large transaction without room sleeps instead of being refused, and younger ones leave room for it. A query checks its deadline before it polls for room, and that refusal put it back to sleep.

## Fix

No transaction waits for room after its deadline. A query still needs room, since it keeps its keys until its reads are validated.

## Test

`query_that_times_out_while_it_waits_for_room_ends` (simulator) failed without the fix. Four attempts with the simulator's own programs did not reach the trigger, because a query of 8,000 scans never completed in time.
