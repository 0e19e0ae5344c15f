# Checkpoints are large, and copy no row

## Problem

At saturation, checkpoints and compactions took 9.6 and 5.9 of 109 µs per transaction, over all replicas. A roofline that does the same work took 2.4.
Each compaction rewrites about all of a shard's rows after six checkpoints, and a checkpoint writes a hot row once however often it has changed. So both costs fall with
the size of a checkpoint. A checkpoint also validated and allocated each row, sorted all of them twice, and missed the CPU cache at each entry.

## Decisions

- **A checkpoint starts at 320 MiB instead of 80,** or at a 24th of the shard's memory budget.
- **A shard that has logged 16 MiB waits three intervals,** unless it lacks memory or has replicas to unload. A shard of a large cluster logs about 8 MB/s, so the 10 s would otherwise decide.
- **One timeline still starts a checkpoint at 80 MiB.** Its next leader replays those entries before it serves, so a hot timeline would otherwise fail over up to four times later.
- **The store takes each timeline's rows as slices of its entries,** in order, directly after they are folded. The entries are prefetched, and keys are sorted by their first 8 bytes.

## Measurements

`bench furlong --peer-mix --scale 0.25 --rate 20000` for 130 s, on two clusters of 3 nodes that ran simultaneously on the same 4 cores of a busy machine, without LTO.
`checkpoint_interval` was 60 s, so that the sizes decided as they do at a high rate. One run; µs of thread time per transaction.

| | Checkpoint | Compaction | Faulting in the heap | Bytes written to disk | Peak memory of a node |
|---|---|---|---|---|---|
| 0.5.0 | 6.4 | 3.2 | 1.3 | 3,231 | 1.3 GB |
| New | 4.3 | 1.2 | 1.8 | 2,872 | 1.9 GB |

An earlier experiment with only the larger size gave 7.1 to 5.5, and 6.7 to 1.9. The heap's cost ends when it stops growing.

The same method compared intervals of 10 and 30 s at about 8 MB/s a shard, in two runs of 150 and 130 s. The first had seconds of overload, so its latencies say little.

| Interval | Checkpoint | Compaction | All threads | Bytes written to disk | Peak memory of a node | p99 of purchases |
|---|---|---|---|---|---|---|
| 10 s | 5.1, 5.1 | 4.4, 3.6 | 85.0, 105.7 | 3,452, 3,947 | 1.3, 1.1 GB | 759, 261 ms |
| 30 s | 4.7, 4.5 | 1.4, 2.1 | 81.4, 103.1 | 2,941, 3,652 | 1.8, 1.6 GB | 1,110, 224 ms |

A benchmark must now run for more than a minute to include its share of checkpoints.

**After a checkpoint, timelines reserve their next entries at different times.** When all did so at once, the first checkpoint was followed by 190 ms of page faults on the shard's thread, at 50,000 transactions/s.
At 16,000/s, the largest growth of a node's memory within 0.5 s fell from 68–194 to 32–64 MiB (three nodes, one run, and the binaries differed in other commits too). The stall itself was not measured again.

**The price** is memory, up to 768 MiB of log for each shard, and a restart that replays up to four times as much.

## Rejected

| Option | Why |
|---|---|
| Log only the changed columns of small rows | 450 fewer logged bytes per transaction changed the protocol threads by −0.6 ± 1.5%. Checkpoints cost 81% more, because each replica then reads the old row |
| Index the record's calls on demand | The index takes about 0.5 µs. A lookup would have to read up to 1 GiB |
| Compress with the unchecked encoder of LZ4 | It saved 0.08 µs, which is not worth more unsafe code |
| Do not compress the record | It would save 0.8 µs, and shorten the record's reach |
