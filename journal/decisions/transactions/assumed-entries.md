# A write of a map entry does not wait for its row

## Problem

`PersistentMap.set` reads its entry to maintain the map's size, and a call ends before the next one starts. So a loop of calls that each set one entry in another node's vat
took one round of fetches for each key: 20,002 rounds for 20,000 keys.

## Options

| Option | Verdict |
|---|---|
| Assume that the entry is absent, and verify all assumptions with the next fetch or at the end | Chosen. The engine changes in two places |
| Commit on the assumption, like a guess | No round for new keys. But each overwrite would be a refused attempt, and conflicts make rows hot |
| The engine keeps the write queued beyond its frame | No repeat, but `tryCall`, `destroy`, indexes and migrations all rely on a frame's writes having reached the turn |
| A write that adjusts the size when it is applied | A new kind of write in stored footprints, with its own lock mode |

An inline execution ends at its fetch, as before, and has requested all its entries by then. A background execution continues if they were absent. Otherwise it
runs once more, on the fetched rows and without assumptions. That is a new job, because the watchdog counts the CPU time of a job.

Only the size depends on an assumption. Reading it first verifies them, so that a wrong size never steers a loop. A loop that reads the size after each write still takes a round for each key.

## Result

One run of each on 3 local nodes of a busy machine:

| | 0.5.0 | Now |
|---|---|---|
| One entry in each of 40 payees' maps | 9 executions and a background job; 10.9 ms | 3.1 executions; 10.2 ms |
| 20,000 new entries of one map | 20,002 rounds | Under 1 s |

`tests/scenarios/fetch_rounds.rs` bounds the trips of both, also for existing entries.
