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
  the preferred leader, one still did, and `second_hot_object_resumes_within_2_s_whichever_hot_timeline_is_lost` took 2.16 s. See [below](#the-failover-of-216-s). Snapshots now follow the rule of
  all other reads, and the scenarios are unchanged. So the chunk that makes the store cold blocks the protocol thread.

## Measurements with a debug build

`bench cold-reads --duration 8` on one node with a budget of 256 MiB, with 1 ms added to each successful `pread`. The node and the client shared 4 cores of a machine with a load average
of 9 to 18. Each ran once, without a violation. The old binary is a release build, and the new one a debug build.

| Binary | Data | Offered, served a second | p99 of calls, queries, unrelated calls | File reads on the protocol thread |
|---|---|---|---|---|
| Old | 1 GB | 4,000, 482 | No answer, no answer, 3,768 ms | 16,533 of 16,557 |
| New | 1 GB | 4,000, 4,012 | 72, 39, 32 ms | 58 of 60,786 |
| New | 2.7 GB | 10,000, 10,014 | 28, 25, 18 ms | 14 of 188,877 |

## Measurements with an optimized build

The same setting with `--rate 10000 --duration 15`, one shard, and the data on tmpfs. Each ran once, without a violation.

| Data, added delay | Load average | Served a second | p99 of calls, queries, unrelated calls |
|---|---|---|---|
| 2.7 GB, 1 ms | 47 | 10,001, after 4,375 first refusals | 277, 111, 33 ms |
| 0.4 GB, none | 108 | Not recorded; all 150,079 were answered | 19, 18, 19 ms |

The ratio for unrelated calls is 1.7, but the loads differ too much to call the target of 2 met. The protocol thread used 0.7 cores, because each cold read executes twice.
In the second run `getrusage` took 0.45% of the samples, so it stays.

Two faults showed with several shards. Each shard had its own 32 threads, and now the node has 64. And any voluntary context switch in a read made the store cold, also a wait for a lock,
of which the read threads then caused more: on tmpfs, 2 to 20% of the misses went to them. A read now counts if the thread's count of block reads has risen, or if it slept and took 500 µs,
since network file systems count no blocks. The gain of both changes is unmeasured.

## Fetches of large rows

A reply ends after 2 MiB, but the load of a fetch read all its keys. A query over 300 rows of 1 MB in one vat so loaded most of them again in each round, and
`large_executions_take_turns_or_exceed_a_limit` once timed out. Each job of a fetch now stops at the size of a reply.
Four such queries took 41 and 125 s before, on four shared cores at a load average of 41 to 51. Afterwards they took 4.7, 4.7 and 4.8 s at 34.
The lower load explains a part of that, and the later runs did not record whether the store was cold.

## Repair of a large vat

A vat of 600 MB on 3 nodes with a budget of 1 GiB, from the start of the emptied node to `/ready`, which includes about 2 s for its start. One client called other vats in a loop.
Each ran once, on tmpfs, with a load average of 45 to 63.

| Full buffer is acknowledged | Limit, MiB/s | Added delay | MB/s | p99 of other calls before, during |
|---|---|---|---|---|
| After its job | 32 | None | 30 | 7.5, 10.8 ms |
| After its job | 1,024 | None | 119 | 4.3, 12.4 ms |
| When a job takes it | 1,024 | None | 166 | 3.2, 6.8 ms |
| When a job takes it | 128 | None | 89 | 14.2, 21.2 ms |
| When a job takes it | 128 | 1 ms | About 1 | 2.7, 4.6 ms |

The default stays at 32 MiB/s. A higher one has not run on a slow disk or link, and with 128 one stream scenario of the simulator failed, for a cause that was not traced. In the last row a session reads one block of 2 KiB at a time. The added delay also hits reads that
the kernel would have read ahead, so a real disk should do better. Reading a chunk's byte range with one call would fix it.

## The failover of 2.16 s

The scenario ran with other seeds, 166 times without cold reads. Each run cuts the power of a hot timeline's majority, and times the calls on a second hot object.

| The lost timeline is the first hot one, and the two nodes also led | Runs | Seconds |
|---|---|---|
| Neither the second hot timeline nor the directory | 86 | 0.79 to 1.68 |
| The directory | 15 | 1.12 to 1.66 |
| The second hot timeline | 5 | 1.68 to 1.76 |
| Both | 1 | 1.89 |

With the timelines exchanged, 59 runs took at most 1.03 s. So the time depends on which leaders the fault takes, and the slowest placement leaves 110 ms of the 2 s.
The setup with 2.16 s had moved leaders, which makes that the probable cause. It was not reproduced, and is a known issue.

## Old outcomes

They are not compacted; that part was left out. Their keys are random, so each checkpoint overlaps all of them, and leveled compaction rewrites them at each level.
A design, of which nothing is built or measured: a checkpoint writes outcomes with callers' keys to a second tree with tiered compaction, under a 16-byte hash of the key. A lookup reads one
filter for each tier. Both trees must change atomically, so the main tree's manifest would name the second's tables. Snapshots, backups and salvages would merge both.
