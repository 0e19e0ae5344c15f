# Tuple keys and indexes

## Problem

Every index was a handwritten map with padded string keys, which each method that changed a field had to remember to update. A title search without one scanned 200,000 rights in 2.2 s.

## Tuple keys

A string element needs a terminator that sorts below all content. Escaping 0 as `00 ff` makes the bytes of `["a"]` a prefix of those of `["a\0"]`, so a prefix scan needs a special upper bound. CESU-8 has no byte `ff`,
so each byte is raised by 1 instead, and 0 ends the string. A prefix of bytes is then exactly a prefix of elements.

## Where the declaration lives

| Option | Outcome |
|---|---|
| `static indexes` in the class | Rejected on paper. A deploy can change it, and then old and new keys share one order until a backfill ends. The deploy plan would need another kind of difference, with reverts and hotfixes |
| A key function | The same, and a change of its code cannot even be detected |
| Field names, stored in the index | Chosen. A change is a new index and a job. A removed field fails in the existing dry run |

## When entries change

The engine knows the changed fields only in its final flush, when no call can run any more, and the transaction would not see its own entries. So it calls `_updateIndexes` after each call and each upgrade
of a subclass of `Indexed` that may have changed a field. That is within a `tryCall`, which undoes both. Other classes pay one branch for each call. All the rest is a library, like the task queue.

A member stores the keys that it has written. That makes its row larger, but it need not reconstruct them from the previous values of fields, which a migration may have converted.

## Measurement

One run of a development build, with three nodes on 4 cores of a machine with a load average near 8. A job added 20,000 objects of 40 vats to one index in 10.8 s. Then 500 sequential queries of a page of 50,
from the Node.js client on the same cores, had a median of 2.4 ms and a p99 of 3.8 ms.

The target is 10 ms with 2 million entries. `crates/bench/applications/index/measure.ts` grew one index over 200 vats, and at each size timed three runs of 2,000 sequential pages from random keys. It checks the keys of each page.
An optimized build of 47dcc6f5 ran three nodes, which shared 4 cores with the client. The machine's 32 cores also ran builds.

| Objects | Load average | p50 in ms | p99 in ms | Slowest in ms | Objects added per second |
|---|---|---|---|---|---|
| 20,000 | 135 | 1.8; 1.7; 1.7 | 9.4; 11.7; 10.9 | 25 | 2,443 |
| 200,000 | 145 | 2.0; 2.1; 2.0 | 14.0; 13.6; 15.9 | 36 | 2,283 |
| 2,000,000 | 75 | 1.9; 1.9; 1.9 | 9.5; 9.9; 11.1 | 425, in the first run after the writes | 2,675 |

The median meets the target, and does not depend on the size. The p99 is at the target. It follows the machine's load and not the size, but an idle machine is not measured. Nor are pages during writes, or from a cold disk.

## Tests on real processes

The fault tests change an index and run jobs under process, network and disk faults, moves and deploys, but had two gaps: nothing checked either in a restored cluster, and no deploy converted an indexed field. Now each restored backup and recovery runs
the same check as the live cluster. `jobs_update_an_index_through_a_move_a_failover_a_deploy_and_a_restore` starts a job before each of those four, and aims the move and the failover at the index's vat. Neither found a fault.

## Not built

- An index over several vats, by range or by hash. One vat serves all its reads and writes.
- Unique keys, and joining without a call: an object must be given the index, and choose what it exposes.
