# The unreleased work after 0.4.0

Work on features and speed followed 47dcc6f5, and one failing test kept it from being released. It survives as the single commit 49b502cf, which is merged without its changes.
`git diff 47dcc6f5 49b502cf` shows it, with its journal. There `crates/compiler/src/api.d.ts` is a plain file that should be a symbolic link.

## Not ported

Votes that return rows, queries with one confirmation, pings of leaders and deferred pre-votes, several shards by default, a shared pool of read threads and its detection of a cold store,
paced rebuilds of many vats, followers that skip uploads, the refusal of queries on hot rows, and the store example.

## Bugs that it fixed

| Bug | State |
|---|---|
| Object lock and outages of S3 | [Ported](../../bugs/backup/ordinary-buckets-and-volumes.md) |
| Late IPv6 names, half-closed connections, colors in logs | [Ported](../../bugs/network/listeners-miss-ordinary-clients.md) |
| The data types of `vatline` had no guards | [Ported](../../bugs/runtime/data-types-without-guards.md) |
| An empty disk announced one shard; `cluster start` returned before the shards served | [Fixed differently](../../bugs/directory/empty-disk-announces-one-shard.md) |
| A deactivation skipped a repair | [Ported](../../bugs/replication/deactivation-skips-repair.md) |
| Large rows stalled a node | [Ported](../../bugs/queries/large-rows-stall-node.md) |
| A hot object starved in a mixed overload; a burst caused recoveries | [Ported, but for one rule](../../bugs/admission/hot-vat-pays-for-its-node.md) |
| A lock queue refused calls with slow disks | [Fixed differently](../../bugs/disks/equally-slow-disk-seems-degraded.md) |
| The archive mixed histories after an undetected rollback; a drain requested a checkpoint of only one shard | Ported, in 95f2372e |
| An abandoned vat kept a disk stale; a permit that is a mount point stopped its node | Ported, in ea5b081d |
| `/ready` was true on an empty disk without its replicas | Superseded by 7538e72d |
| The simulator's programs never guessed rows; few end-to-end modules ran on two shards | Not yet ported |
| The harness could not start 0.1.0; faults on disks missed later shards; restored clusters had no check of tasks, jobs and indexes | Ported, with `upgrade_load.py` |

## Bugs that it found and left open

They were seen on that code, and those that it does not explain may exist here too.

- With about 2 million vats, the directory's leader stalls for 1 to 3 s when it loads or plans moves. Its successors then depose each other for 40 s or more.
- Rebuilding a disk takes about 7 minutes for a million vats, even with its changes.
- A repair from a disk without read-ahead copies about 1 MB/s.
- In a burst, an executor can consider a healthy route broken, and its attempts need a recovery.
- When a hot object's leader fails in a burst, most seeds of `bench contention` keep under 80% of the capacity.
- In a lasting overload, single seconds fall to a sixth of a hot object's share.
- After a pause of a hot object's leader, the slowest call once took 2.8 s. A second hot object once resumed after 2.16 s.
- A query of the objects of a running hot purchase reads again about half of the time.
- `two_old_copies_keep_every_promise_under_random_faults` can replace two disks of four voters at once, which is a false alarm.
