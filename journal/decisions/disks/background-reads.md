# Reads of the state store on other threads

## The problem

Each miss of the row cache, each scan and each chunk of a snapshot read files on the protocol thread. With reads of 1 ms, a node served about 500 a second.

## Options

Only the last was built.

| Option | Against |
|---|---|
| A pool returns rows and ranges to the row cache | A write or a checkpoint can overtake each result. Every scan, and every absent idempotency key, would go to another thread |
| `preadv2` with `RWF_NOWAIT` | `lsm-tree` has no hook for its reads |
| A pool loads blocks, and the step is repeated | A second handle for each table, and a repeated execution. No answer depends on a load |

A read from the page cache should not pay for another thread. So the store is **cold** only for 1,000 times the duration of a read that has slept, and otherwise
the protocol thread reads directly. That adds one `getrusage` to each read of the store. [memory.md](../../../docs/memory.md#data-beyond-memory) lists the reads that still block.

The caches no longer shrink after 15 idle seconds, which made the first calls after a pause cold. Only memory pressure shrinks them.

Each snapshot chunk names its position in the stream, so any later sender with the entries after that position continues it.

## What went wrong

- Chunks were first read ahead and then throttled. Writes must wait for rows that have been read, so slow snapshots never ended. The throttle now precedes the read.
- The simulator found a busy loop: while the expiry of results waited for a read, no timer existed, which counted as due.
- The first measurement gained nothing, because the preloaded library also delayed the failing `pread` of a directory that signals a miss. It now delays only reads that succeed.
- At first, snapshots used the pool also while the store was not cold. Moves then ended at other leaders, and three stream scenarios lost their preconditions. With a setup that waited for
  the preferred leader, one still did, and `second_hot_object_resumes_within_2_s_whichever_hot_timeline_is_lost` took 2.16 s. That delay is unexplained. Snapshots now follow the rule of
  all other reads, and the scenarios are unchanged. So the chunk that makes the store cold blocks the protocol thread.

## Measurements

`bench cold-reads --duration 8` on one node with a budget of 256 MiB, with 1 ms added to each successful `pread`. The node and the client shared 4 cores of a machine with a load average
of 9 to 18. Each ran once, without a violation. The old binary is a release build, and the new one a debug build.

| Binary | Data | Offered, served a second | p99 of calls, queries, unrelated calls | File reads on the protocol thread |
|---|---|---|---|---|
| Old | 1 GB | 4,000, 482 | No answer, no answer, 3,768 ms | 16,533 of 16,557 |
| New | 1 GB | 4,000, 4,012 | 72, 39, 32 ms | 58 of 60,786 |
| New | 2.7 GB | 10,000, 10,014 | 28, 25, 18 ms | 14 of 188,877 |

## Several shards

Each shard had its own 32 read threads, and now the node has 64. Any voluntary context switch in a read made the store cold, also a wait for a lock, of which the read
threads then caused more: on tmpfs, 2 to 20% of the misses went to them. A read now counts if the thread's count of block reads has risen, or if it slept and took 500 µs,
since network file systems count no blocks. Both changes and that figure come from commit 49b502cf. Their gain is unmeasured.

## Next steps

- Unmeasured: the cost for cached rows, unrelated calls without cold reads and during a repair, and a real slow disk.
- A repair is still limited to 32 MiB/s. For 100 MB/s, raise that, and acknowledge a full buffer when a checkpoint takes it instead of when it ends.
- Nothing has run with 2 million idle vats.
- Old outcomes are unchanged. Their keys are random, so each checkpoint overlaps all of them. A second tree with tiered compaction would avoid the rewrites.
