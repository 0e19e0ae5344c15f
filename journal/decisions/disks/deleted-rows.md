# Scans and deleted rows

## Problem

A deleted row stays in the row cache until a checkpoint, and in the state store until a compaction into the last level.
Every scan passed over both, on the protocol thread.

## Options

| Option | Result |
|---|---|
| A cursor in the outbox and in the timers | Not built. It does nothing for an application's collections. |
| Compact when deletions accumulate | Kept, from 100,000 in the first level. Alone it is late by a checkpoint, and in a large store it only moves them down a level. |
| The leader remembers the ranges without live rows | Chosen. The store passes deleted rows to the scan, which records each run of 32 as a gap. Every 256th deletion searches its own neighborhood, so that the first scan does not pay. |

A write into a gap must not cost a seek, because one transaction can refill 650,000 keys. It must not drop the gap either,
or a stack would rescan after each push. So a gap records the range of keys written into it, and the next scan keeps the
parts on both sides.

Gaps are not stored. A new leader rebuilds them with its first scans.

## Result

Three local nodes on a busy machine, 100 sequential HTTP requests, one run each. The newer binary also had other changes.

| Latency in ms: first; median | 0.1.0 | With gaps |
|---|---|---|
| A call that sends one message, on a new cluster | 3.1; 1.9 | 3.4; 2.1 |
| The same after 1,000,000 messages | 780; 7.2 | 5.1; 2.5 |
| The first entry of a map after 1,000,000 deletions | 1,198; 3.3 | 3.0; 2.4 |

1,000 timers a second then took 0.29 and 0.23 cores over all three nodes.
