# State store

## Problem

A node of the 9-node benchmark holds 4,000 timelines and 800,000 rows of 200 bytes, and checkpoints 100,000 to 500,000
of them every few seconds. That CPU competes with the protocol thread on the same cores. The protocol thread also reads
the store on a row cache miss, so a read that blocks stalls every timeline of the node.

## Options

`measure_store` in commit 10923a2 has all four. It loads the rows, applies 16 checkpoints of uniformly chosen rows while
another thread reads a row each millisecond, and then times reads. Write CPU is that of the whole process, with sorting
and compaction. Caches have 32 MiB, and fjall has its default table settings. Each cell is the range of three runs, in
which the four options ran side by side, on a shared 32-core virtual machine.

| Store | CPU per row, 100,000 rows, µs | Same, 500,000 rows | Get, µs | Empty scan, µs | Slowest read during writes, ms |
|---|---|---|---|---|---|
| fjall 3.1, journaled batch | 3.3 to 3.5 | 3.3 to 3.7 | 17 to 31 | 2.9 to 8.4 | 223 to 341 |
| fjall 3.1, ingestion | 2.6 to 3.9 | 1.8 to 1.9 | 25 to 32 | 2.8 to 8.3 | 107 to 344 |
| redb 5.0 | 8.5 to 9.4 | 2.4 to 2.9 | 6.3 to 10.1 | 1.4 to 2.2 | 28 to 68 |
| **lsm-tree 3.1, ingestion** | 3.1 to 3.8 | 2.0 to 2.1 | 5.7 to 12.7 | 2.6 to 10.8 | 0.2 to 4.5 |

Two guesses were wrong. redb, with 16 to 19 µs per put in an earlier probe, is close to the LSM tree when a sorted
checkpoint touches most pages anyway; it loses only on sparse checkpoints, which become the rule as the state grows. And
the journal is not fjall's largest cost here: the stalls are.

## What the source of lsm-tree 3.1.14 says

- An ingestion syncs its tables and their directory, writes and syncs a new manifest, and renames a pointer to it. It is
  atomic over any number of tables, and durable when it returns.
- It holds the tree's version lock during those syncs, and compaction also deletes files under it. Every ordinary read
  takes that lock. `state/lsm/tables.rs` therefore captures a version and reads its tables directly. That needs items
  that are public but undocumented, so the dependency is pinned to one release.
- The manifest's checksum is stored but not verified, and a missing pointer file silently gives an empty tree. We check
  both before opening.
- A filter or an index that exceeds a shard of the cache is never cached. That is the probable cause of fjall's slow
  gets above. We partition both.
- There are no range tombstones. A wipe writes a tombstone per stored row, streamed into the same ingestion.

## Tuning, at 300,000 rows per checkpoint

Single runs, except for the chosen setting. Gets vary by 15% between equal runs.

| Change | CPU per row, µs | Get, µs | Empty scan, µs |
|---|---|---|---|
| Compaction at the library's threshold of 4 tables, which is 2 checkpoints | 2.52 | 7.2 | 3.7 |
| At 4 checkpoints | 1.96 | 9.8 | 11.1 |
| **At 6 checkpoints** | 1.74 to 1.96 | 8.8 to 12.3 | 10.9 to 14.3 |
| That, with blocks of 1 KiB instead of 2 KiB | 1.90 | 14.5 | 15.8 |
| That, with blocks of 4 KiB | 1.71 | 12.1 | 17.6 |
| That, with a restart interval of 4 instead of 16 | 1.85 | 9.7 | 10.8 |
| That, with a cache of 8 MiB | 1.80 | 8.7 | 12.2 |

**The target of 2 to 4 µs per get was missed,** by every option. A uniformly random get takes about 10 µs, and one of an
absent key about 3 µs. The profile is flat: index decoding, cache lookups and filter probes, each 5 to 15%. The row cache
has to hold the working set.

## Checkpoints in the log's latency

The library syncs a table of up to 64 MiB once, at its end. A log on the same disk then saw its slowest commit rise to
21 to 37 ms in each of 21 short runs. Syncing the table every 2 MiB (`state/lsm/write_back.rs`) brought that to 1.5 to
9.7 ms, with a median of 2.6 ms. It costs 0.2 µs per row: 1.99 to 2.18 against 1.86 to 1.96, in alternating runs.

With mimalloc, about one read in a thousand took 3 to 20 ms of CPU time. The suspect was huge page faults, but disabling
them changed nothing. The allocator returns the memory of a finished checkpoint to the kernel on whichever thread
allocates next: with `MIMALLOC_PURGE_DELAY=-1` the slowest read of the same workload took 1.4 ms (one run; a larger
workload still showed 8.5 ms on a busy machine). That setting keeps peak memory resident, so it is not the default.

## Known cost

Every sixth checkpoint rewrites the first level, of up to about 256 MiB, however small the checkpoints were. With 1,000
rows per checkpoint and the full state, that was 0.14 s of CPU per checkpoint. A size-aware policy needs a type that
the library does not export.
