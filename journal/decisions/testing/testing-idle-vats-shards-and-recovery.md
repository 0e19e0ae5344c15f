# Testing idle vats, shards, rolling upgrades and point-in-time recovery

**Correction.** In these runs, the partitions of the Python loads [cut no link between nodes](../../bugs/testing/partitions-dropped-no-packets.md) if the kernel had loaded `br_netfilter`, which was not recorded. They say nothing about partitions.

A model that wrote none of this code ran debug builds on four cores of a busy machine. `max_active_replica_count = 0` makes a vat idle after 2 s.

## Promises

`reproductions/idle_load.py` checks durability, atomicity, strict serializability, the snapshots of queries and watches, each watch's last value, send order, migrations and a
follower of the record. Messages, timers and task results must arrive exactly once, before the final reads activate their vats. Restores and recoveries get the checks of the stored state.

## Runs

| Load | Commit | Size | Result |
|---|---|---|---|
| `idle_load.py`, 200 vats | 030d615b to 2c93b30d, the last two runs on that | 7 runs, 5,261 commits, 69 faults, 14 restores, 8 recoveries | No violation |
| Scripted cases: refused deploys, operator commands, rollbacks, a salvage, lost disks, a drain, changed shard counts, recoveries | 030d615b to 54883293 | 19 cases | One wrong answer |
| `message_load.py` and `stream_load.py` on two shards | 63952b32 | 6,934 messages under 21 faults; 9,979 calls without faults | No violation |
| `history_load.py` on two shards | 63952b32; 54883293 | 21,047 operations at 500/s; 4,995 at 100/s | No wrong answer. The first failed its check of recovery |
| `vatline-faults local` with idle vats and shards | 030d615b, 63952b32 | 4 runs, 28 faults | Each failed `liveness`, and no other check |

## Findings

- After an accepted rollback, a cursor that had read a discarded turn got 200 if the vat was idle with as many turns as before. 95a314f0 fixes that, and the case passes on 2c93b30d.
- After changes of the shard count, `vatline_archive_restorable_point_age_seconds` read 3 to 6 s, while a recovery reached about 1 s. The manual allows an excess of 2 s. The cause is unknown.
- The harness once failed with `File exists` while it created a namespace. A running peer had probably caused a neighbor entry, so it now uses `neigh replace`.

## Failures that are attributed to the setup

- At 2 to 8 operations a second, many vats got no commit after the last fault.
- `lose-node` on 5 nodes left the directory no spare node. It passed on 6.
- A follower from before shards did not end on nodes with two. A current one did.
- `interrupted-deploy` exceeded 120 s twice with 40 vats. Its CPU-bound backfill advanced at about 240 of 16,080 objects a second. It finished with the default of 8 vats.
- At 500/s the cores were saturated from the start, and 587 of 1,416 requests were served after the faults. No run with the earlier admission was compared.

## Not tried

More than a few hundred vats, optimized builds, S3, clock skew, power loss, and the throughput of permits under overload. No seeded bug has shown that `idle_load.py` can fail.
