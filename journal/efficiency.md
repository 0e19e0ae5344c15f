# CPU per transaction

## Problem

245,000 transactions/s on 9 protocol threads leaves 33 µs each at 90% utilization. The first working version took 80 to
100 µs, with a flat profile. The current figures are in `docs/performance.md`.

Two machines were used. The **shared** one had a load average of 80 to 120, which slowed the engine 2.5 times against its
microbenchmark. The **separate** one ran nothing else, but its speed still varied by up to 2 times between minutes. Most
changes are smaller than that, so **their own gains were not measured as rates.** The tables give their share of the
profile or of the stalls instead, from one run each.

## Roofline

| Cost, measured on the shared machine | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent cache miss, 512 MiB heap | 559 ns | 272 ns |
| The same with 16 misses in flight | 34 ns | 17 ns |
| First touch, per 4 KiB | 2.4 µs | 12 µs, so 6 ms per fault |

So 150 dependent misses cost as much as a whole transaction, and 12,000 timelines make nearly every first access a miss.
With all data in the cache, the engine needs about 4 µs per transaction of the mix, and the rest was estimated at 30 µs.
Near saturation the protocol threads now take 45 to 49 µs on the separate machine in its fast minutes. That bounds the
rate at 184,000 to 200,000/s; 198,000/s were committed at an offered 200,000/s, with a hot p99 of 1 s.

## Changes

| Change | Evidence before | After |
|---|---|---|
| Keys, rows and cell values inline up to 30 bytes (`SmallBytes`) | Reference counts of `Bytes` 4.1% of the profile; `memcmp` 11% of the verification query | Reference counts about 1%; reading 2,000,000 rights 38 to 28 s, together with jemalloc |
| Purge only whole huge pages | 61 of about 430 MB in huge pages | 479 MB in huge pages |
| A stack of freed blocks before mimalloc | `_mi_page_malloc_zero` 6.9% | 1.3% |
| Inputs in groups of 16, with staged prefetching | Row cache lookups 8.0% | 3.2%, and 1.9% for prefetching the rows |
| Single entries bypass `raft`'s messages | A follower's step 5.3%; a proposal 3.7% | 2.7%; 1.8% |
| Pacing of a busy event loop | At 65,000/s: 2.65 socket writes and 109 µs per transaction | At 100,000/s, off and on: 1.68 and 1.12 writes, 82 and 73 µs. At 130,000/s and above, no clear gain |
| Checkpoints and compaction at a lower priority; compaction throttled | Hot p99 of 2.0 and 3.4 s in the two trials with the most CPU outside the protocol threads | 121 and 164 ms in such trials. Mixed with the next row, and with less CPU steal |
| Load counts batch members and turns | At 150,000/s one node was saturated; hot p50 / p99 78 / 180 ms | 43 / 179 ms with members; 37 / 79 ms with turns and the heap thread |
| Purging and page faults on a thread of their own (`cli/src/heap.rs`) | Handling of appends stalled for 15 to 35 ms, and for over 200 ms in total, in 3 of 11 trials | Below 150 ms in total in all 9 trials |
| Huge pages only from 128 MiB | 92 to 109 MiB per node at 20 led timelines, after light load | 58 to 69 MiB (5 of the 9 nodes were read) |

Together, in alternating runs against the baseline: a median of 129,862/s against 67,778/s. That includes the changes to
the transaction layer of the same period. One of the three rounds was lost, 80,334 to 99,998, during heavy CPU steal.

**Costs.** A busy node keeps its freed memory for up to 10 minutes: the largest took 787 to 973 MiB, against 565 to 617 MiB
at the baseline's lower rates. Pacing adds up to 0.5 ms per hop above 50% utilization: the p50 of singles at 100,000/s went
from 4 to 5 ms. Moving 700 to 800 leaderships off the hot node, 10 to 14 s after the load begins, raised the hot p99 of that
trial to 142 and 318 ms. Transaction messages and requests now wait for the flush of the same iteration.

## What failed, and wrong guesses

- **jemalloc.** Its thread cache removes mimalloc's misses, but with `thp:always` only 22 MB stayed in huge pages, and its
  own metadata took 2.6% of the profile. It was not committed.
- **Longer pacing.** At 110,000/s, limits of 0, 0.5, 1 and 2 ms gave 68, 64, 60 and 54 µs per transaction, and a hot p99 of
  198, 144, 418 and 3,353 ms; the last coincided with a compaction. At 150,000/s, 2 ms gave 1,107 ms against 180 ms for
  1 ms. A hot purchase has about 20 hops, and each waits.
- **A purge delay of 15 s.** mimalloc then purges everything that is free at that moment, so the stalls only became rarer.
- **Huge pages from 64 MiB.** Two of five small nodes crossed that during loading, and grew to about 150 MiB.
- **Fat LTO with one codegen unit** built in 6 minutes on the shared machine, against 1.5. Its speed was not measured, and
  the profile stays at thin LTO.
- I expected CPU to be the limit. On a quiet machine the first limit was the hot p99, at 65,000/s, while 110,000/s
  committed easily. A batch has participants on every node, so it collects the stalls of all of them.
- Counting writes looked like a fair measure of load. But the hottest objects are those whose turns share a write.

## What remains

| Part of the protocol thread, at 80,000/s on the shared machine | Share |
|---|---|
| Engine, with its reads and writes of the workspace | 22% |
| The rest of the transaction layer | 33% |
| Replication | 14% |
| Sockets and TLS | 16% |
| Encoding and decoding | 7% |

- No function but `memmove` (5 to 6%) has more than 2.5% in user space. Profile-guided optimization suits such a profile,
  and was not tried, because `cargo install` cannot use it.
- By a rough split of the profile, the 8% of purchases take half of the time. Each runs an incomplete pass, and a hot
  one runs again at the hot leader.
- Three of the 12 cores are mostly idle. TLS and socket writes could move there.
- Leaders are also shed while the data set loads, which leaves an imbalance and starts the 60 s cool-down.
- The verification query still costs 70 to 130 µs per right. By its code it runs four times, once after each of three
  fetch rounds, and possibly again in the background lane. It could read its root's rows without a round.
