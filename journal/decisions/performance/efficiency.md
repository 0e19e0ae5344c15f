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

## Changes, up to 5f152f0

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

### What failed, and wrong guesses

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

## Changes, from 5f152f0 to 0847111

Together: a median of 200,489/s against 113,775/s, in alternating runs on the separate machine. That includes the work
on the script engine, on group commit and on leader shedding of the same period. The table is from the shared machine
(family 26, load average 25 to 80), with trials of 6 to 8 s that alternated between two resident clusters or settings.

CPU per transaction is not a constant. An event loop spends its spare time on smaller flushes, and the protocol threads
took about 42 µs, plus 27 µs for each socket write per transaction. So figures compare only at equal rates.

| Round | Evidence | Change | Gain |
|---|---|---|---|
| 1 | Each Raft message was allocated, queued and moved, and each acknowledgement read two cold hash tables of `raft` | One bundle of encoded messages per peer and flush; a steady leader's progress inline (`Stream`); entries hashed when stored; an encoder without `memcpy` for short integers | Replication and all peer encoding: 20.3 to 17.3% of the protocol thread. I had estimated 7 points |
| 2 | 47% of a node's memory, including its oldest state, was on small pages | `MADV_COLLAPSE` when the heap becomes large | 97% on huge pages. Two clusters side by side: 65.3 to 67.7 µs before against the other's 64.3 to 65.0, and 62.2 to 63.7 after against 62.3 to 63.2; about 2% |
| 3 | On a saturated node every hop of a purchase waited for 1.5 iterations of up to 1,024 turns | 64 turns per iteration, and a flush every 1 to 4 ms while turns are queued; clients written at most every 2 ms (`server/src/pacing.rs`) | Hot p99 at 210,000/s: 103 and 104 ms, against 466 and 106 ms. No gain at 150,000/s. Those trials wrote to clients every 3 ms, which saved the generator 7 to 10% of its CPU |
| 4 | `memcmp` took 4.2%, about half of it for the empty column name. The likely cause is the masked AVX-512 load from a dangling pointer | Names are compared by their first byte first. Also fewer table lookups per entry, and a prefetch in the allocator | `memcmp` 2.2%. With the engine's changes, 38.7 to 35.0 µs at 210,000/s |
| 5 | In 6 s, protocol threads waited 4 to 12 ms behind each other 572 times, and behind checkpoints and compaction 249 times, while every core was about 15% idle | A busy node of a local cluster reserves a core (`cli/src/affinity.rs`) | Hot p50 at 210,000/s: 75, 56 and 48 ms to 40, 36 and 36 ms; p99 279, 183 and 94 to 188, 81 and 102. No such wait remained in a profile |
| 6 | The generator's own delay had a p99 of up to 60 ms | It reserves its ledgers, and manages its heap like a node | Reserving alone gave nothing. With both, 6 to 13 ms at 200,000 to 250,000/s; mixed with round 5 |
| 7 | After the load doubled, protocol threads spent 0.4 s in page faults, while the heap thread held the reserve that it was faulting in | The reserve is freed first, and populated with `madvise` | **Not shown.** The first trial at 200,000/s still failed in 1 of 3 searches on the separate machine, and in 2 of 2 on the shared one |

At low load nothing changed. At 750/s on 9 nodes, in two alternating runs each: 7.9 and 7.9 frames per transaction
before, 7.8 and 7.9 after; 4.3 syncs; 1.63 to 1.73 ms of CPU; a single's p50 of 1.4 to 1.5 ms.

Blocks above 16 MiB now have mappings of their own. A hot timeline's entry runs of 40 to 80 MiB fragmented the heap: its
leader grew from 433 to 529 MiB in 10 minutes, and stays at 250 to 316 MiB with the setting.

### Switches

- **`node --reserve-core`** is on in `cluster start` when there are enough cores. It is off for a node started by hand,
  because nodes in separate network namespaces cannot see each other's reservations. Its cost: the disk threads of 9
  nodes share 3 cores, and used 2.7 of them at 260,000/s.
- **Profile-guided optimization** (`scripts/build-with-pgo.sh`): 32.6 and 33.4 µs against 35.9 and 36.6 µs at 200,000/s,
  trained on the same application with other data. It is not the default, because it needs `llvm-profdata`, two builds
  and a training run, and a committed profile would go stale with every change.

### What failed, and wrong guesses

- **A thread for TLS and socket writes** was not built. The three cores that looked idle at 130,000/s are not at the
  target: checkpoints, compaction and log syncs take 8 to 10 µs per transaction, 2 to 2.5 cores at 245,000/s.
- **Fat LTO with one codegen unit:** 40.7 and 44.2 µs against 42.2 and 43.1 µs at 200,000/s, which is no clear gain, for a
  build of 8 minutes on busy cores.
- **Short iterations with a fixed flush interval** of 2 or 3 ms committed 150,000/s of an offered 170,000/s, where long
  iterations committed 169,000/s in one trial and 140,000/s in another. I concluded that a node that falls behind must
  be able to batch more, so the interval grows with the backlog.
- **`SCHED_IDLE` for checkpoints and compaction** cut the log thread's time in the run queue from 14 to 4 s per trial,
  and did not clearly change latency. A longer pause (1.5 ms) saved 10% of the CPU and raised the hot p50 from 32 to 57 ms.
- **Huge pages for the code** were refused by this kernel.
- I took a slow node for an imbalance of leaders. It moved between nodes from trial to trial, with equal request counts,
  so it is probably the speed of the host's cores. Once a node refuses calls, the generator's repeats triple its requests.
- Running two or three clusters at once gave CPU figures that agreed within 4% for two equal binaries, but with three
  the differences in batching hid those between the binaries.

## Changes, from a982ed8 to 78be3b1

All on the shared machine (family 26, load average 17 to 47), whose one virtual disk serves requests in sequence. A private
build logged each iteration and log sync above 6 ms, and each node's time by phase. That showed what the flat profile hid:
**most failed trials had a cause other than CPU time.** Together, at 200,000/s, in alternating runs on new clusters:

| | Hot p50, ms | Hot p99, ms | Protocol threads, µs | Largest node, MB |
|---|---|---|---|---|
| a982ed8 | 30, 29, 35 | 95, 147, 114 | 36.3, 37.7, 39.7 | 981, 1,019, 1,009 |
| 78be3b1 | 18, 28, 28 | 31, 58, 55 | 32.0, 39.7, 38.6 | 1,186, 1,303, 1,185 |
| 78be3b1, profile-guided | 21, 23, 25 | 43, 52, 101 | 33.7, 36.0, 32.4 | 1,230, 1,201, 1,202 |

| Round | Evidence | Change | Its own gain |
|---|---|---|---|
| 8 | The first trial at 200,000/s failed 4 to 6 s in, with stalls of 10 to 128 ms on all nodes. A new huge page costs 10 ms here. Round 7's reserve was found with blocks of 2 MiB, which mimalloc puts into gaps of resident chunks, and only after the heap had grown | Whole unused chunks are faulted in, a fifth of the resident size, at every busy poll | Page faults of the protocol threads in that trial: 494 to 9. Its p99: 2,537 to 75 ms. One run each. It costs about 200 MB on a busy node |
| 9 | Log threads spent 23% of their time in the run queue, although their three cores were a third idle | A time slice of 0.1 ms, which preempts a checkpoint | Switched every 2 s within one run, twice: hot p50 25.6 to 23.6 and 36.9 to 31.7 ms; 90th percentile of the slowest hot purchase per 100 ms, 57 to 46 and 93 to 74 ms |
| 10 | The hot leader carried 180,000 writes/s and its peers 117,000, for 70 s. Its first shedding used averages that the bulk load had raised on all nodes, and the next was a minute away | Averages restart after a bulk creation; a saturated node pauses for 15 s | 128,000 against 119,000 to 131,000 at the same rate; that leader's thread had a backlog 7% of the time instead of 24% |
| 11 | All nine nodes checkpointed within 0.6 s of each other, because equal log rates reach `checkpoint_bytes` together. Deleting a table of 64 MiB stalled all syncs for 12 ms in a probe | Each process lowers its threshold by up to a quarter, from 80 MiB instead of 64. Replaced tables are truncated in steps | Checkpoints now drift apart. **No gain shown alone:** a trial had 284 to 884 syncs above 6 ms before, 611 to 2,590 with this round, partly under heavy CPU steal, and 36 to 388 with round 9 too |
| 12 | The leader of the most popular right stalled for 7 to 11 ms each second, to trim history | At most 1,024 changes at a time, prefetched | That stall no longer appears |
| 13 | Prepared rows and results entered an ordered index that only a new leader's scan had needed: 0.7% of the profile. Seeds took 0.3%, and a node's own messages were not prefetched | The index is dropped when nothing scans; seeds come in blocks; own messages go in groups; `Reply` shrank from 240 bytes | The first two left the profile. The rest is below the noise |

The search for the highest rate was far noisier than those fixed rates: 96,000 to 283,000/s in five rounds, against 48,000
to 192,000/s in three for a982ed8, which won one of them. The nodes' logs of the three worst rounds were not kept. Round 10
adds a second shedding about 25 s after the first, so it may have caused a failed trial. In the two rounds whose logs were
read, the trials that contained one passed. PostgreSQL gained from settings that the comparison had lacked: 3,072 workers
were its best in three of five rounds.

A busy node now also hands its batch to the log thread before it writes its sockets. That was not measured alone.

### What failed, and wrong guesses

- **Blocks of 15.75 MiB** to locate the reserve faulted in nothing, probably because mimalloc rounded them above its limit
  and mapped them separately. Counting the page faults of each thread showed it; round 7 had lacked that check.
- **Other settings of the scheduler,** in the same runs as round 9: `SCHED_IDLE` for checkpoints gave the shortest wait of
  the log thread and a worse tail (82 against 57 ms). A core for the log threads alone gave 107 against 93 ms, and slices of 20 ms
  for checkpoints 83 ms.
- I suspected refused batches behind 1.01 attempts per commit. Of 34 refused batches in 40 s, the last 30 had one member each.
- **Fewer messages per purchase** were not attempted. No step of the commit protocol takes more than 2% of the profile, and
  handling `Finished` and `Forget` is a part of 4%.
- **Profile-guided optimization by default** would need a committed profile, whose symbol names change with the compiler and
  with `Cargo.lock`. It would lose its effect without any error.
- **Idle memory.** Nine nodes with 20 vats each took 80 to 100 MiB after a minute at 3,000/s. Purging small pages too saved
  3 MiB, and `history_bytes` of 16 MiB 4 more. Neither was adopted. A node that has worked long enough keeps its 32 MiB of
  history for `timeline turns`, which a short run on 600 processes does not fill.

## What remains

| Part of the protocol thread, at 230,000/s on the shared machine | Share |
|---|---|
| Engine, with its reads and writes of the workspace | 17% |
| The rest of the transaction layer, with the row cache | 38% |
| Replication, with the encoding of its messages | 12% |
| Sockets, TLS and wake-ups | 23% |
| Other encoding and decoding | 6% |

- At 255,000/s the protocol threads spend 64 to 75% of their time before the flush, and 18 to 24% in it. A core that the
  host slows for a few seconds then builds a queue, and fails the trial. The nodes write 500 to 600 MB/s, half of it log.
- A purchase costs about 185 µs and sends about 27 messages. It is executed twice, and a hot one three times.
- The cost of sockets shrinks with load. At an offered 400,000/s, one trial committed 329,000/s at 26 µs.
- A lookup in the row cache has three dependent misses. A table with inline slots would save about 2%.
- Installing a deploy of 10,000 functions runs on the protocol thread, mostly in QuickJS's parser and in module evaluation.
- Above the limit, a refusal reached the generator 1.2 s after its scheduled time at p50. Most of that is probably the
  generator's own queue, whose slots are held by calls that wait to be repeated; the node's part was not measured.
- The verification query still costs 70 to 130 µs per right. By its code it runs four times, once after each of three
  fetch rounds, and possibly again in the background lane. It could read its root's rows without a round.

## The comparison on a busy and on an idle machine

Five rounds ran beside builds and simulations on the other 16 cores and the same disk. The last two were added after seeing the spread.

| Round | Vatline (d9bd743) | PostgreSQL 18.6 | Ratio | Earlier Vatline (a982ed8) |
|---|---|---|---|---|
| 1 | 208,879 | 143,065 | 1.46 | 47,817 |
| 2 | 95,792 | 156,044 | 0.61 | 191,609 |
| 3 | 160,933 | 191,328 | 0.84 | 113,780 |
| 4 | 282,873 | 143,771 | 1.97 | Not run |
| 5 | 259,494 | 150,626 | 1.72 | Not run |
| **Median** | **208,879** | **150,626** | **1.39** | **113,780** |

We then ran three rounds of the same code on the idle machine (dae1341, family 26): 1.27, 1.69 and 1.65 times. So
other jobs explain the two rounds below 1, but not all of the spread, which also moved PostgreSQL by 29%.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Vatline, transactions/s | 160,611 | 227,591 | 270,029 |
| PostgreSQL 18.6 | 126,952 | 135,010 | 163,788 |
| Ratio | 1.27 | 1.69 | 1.65 |
| Vatline's single, p50 / p99 in ms | 6.6 / 44 | 7.4 / 19 | 6.6 / 29 |
| Purchase | 18 / 79 | 19 / 46 | 18 / 58 |
| Hot purchase | 29 / 92 | 30 / 53 | 27 / 66 |
| CPU per transaction in µs: all threads; protocol threads | 59; 46 | 47; 36 | 36; 27 |
| Largest node, MiB | 1,231 | 1,223 | 1,339 |

An offered 400,000/s committed 191,000 and 211,000/s. `bench hot-object` at 12,000/s had a p99 of 7.6 to 11 ms as the callee,
8.9 to 12 ms with a second hot object, and 72 to 188 ms as the target.

## From c142fa1 to 7d4a93f

Datagrams, the fair queue, the memory budget, streams, guessed rows and the 9-trip commit arrived together. These figures are
from separate machines of family 25, so they do not compare with those above. Single runs, unless a cell has several.
The first five rows predate the deferral of the second follower.

| | c142fa1 | With those changes |
|---|---|---|
| Protocol threads at 100,000/s; at 160,000/s, µs | 62; 47 | 71; 49 |
| Hot p50 / p99 at 160,000/s, ms | 22 / 36 | 16 / 91 |
| Members per batch at 160,000/s | 40 | 3.8 |
| Commits at an offered 300,000/s, scale 0.2, no hot catalog | 241,000/s | 243,000/s |
| `hot-object` as the callee at 20,000/s: protocol threads, µs | 187 | 285 |
| The search of round 3, against 7d4a93f | 200,480/s; cut off before its trial at 209,000/s | 200,616/s |
| `hot-object` as the target at 20,000/s, against 7d4a93f: commits/s | 20,400; 20,000; 12,600 | 12,800; 19,700; 18,900 |
| Its p99, ms | 2,370; 39; infinite | Infinite; 3,439; 6,361 |

**I expected fewer entries and messages to raise the capacity, and it did not rise.** A saturated node already shares a socket
write among several transactions. The log has the same 1.2 kB per transaction, and there are still 1.1 executions. The hot object
as the target has probably regressed: only the second round ran without heavy CPU steal, and there c142fa1 had a tenth of its
hot thread to spare. That thread is root and sequencer at once, and executes each call twice.

### What was tried

Three alternating rounds on new clusters, at an offered 240,000/s for 3 s, at scale 0.3.

| Build | Thousand commits/s | Purchase p50, ms |
|---|---|---|
| bfb0a59 | 235, 173, 201 | 43, 721, 368 |
| With all four changes below | 195, 207, 222 | 177, 207, 58 |
| That without prefetching | 235, 194, 214 | 51, 300, 217 |
| That with prefetching, and without the allocator's stacks | 209, 164, 182 | 107, 799, 270 |

The spread exceeds every difference. The stacks gain 14% by the medians, and stay. **Prefetching shows no gain.** It stays until
the same is measured at full scale, where misses are more frequent; the next section does that.

| Change | Evidence | Result |
|---|---|---|
| The review interval of the fair queue grows with its length | A review visits every entry, every 5 ms: 2.2% of the profile in a burst | Kept; its own gain was not measured |
| The allocator's slow paths are not inlined | Since it counts bytes, `__rust_alloc` was no longer inlined, and had 2.7% | Kept; the same |
| Prefetching for branches, for refusals, and in the true order of the fair queue | Row lookups took 4.4% in a burst, and 2.2% without | Dropped: no gain shown |
| At most 128 new turns per run | The limits of a run grow with the time between runs, which its own turns lengthen. With a factor of at most 2 instead of 16, the purchase p50 recovered from a burst in 0.5 s instead of 2 s | Dropped: a leader whose sockets take most of its time needs the larger runs, and `saturated_hot_leader_is_not_degraded` reported a spinning node. Next, subtract a run's own time instead |

TCP alone with twice the pause took 44 µs at 177,000/s against 47, and reached the same highest rate.

### Bursts

A burst of 600,000/s, about 3 times the capacity, committed 113,000 to 175,000/s at bfb0a59, with 12 generator threads on cores of
their own. That is 57 to 88% of 200,000/s, in intervals of 0.5 s.

- The fair queue refuses the popular vats first, whose singles share log entries and are the cheapest work. Purchases rose from
  8% of the commits to as much as 12%.
- A refused call is still decrypted, authorized and looked up among the outcomes, and its answer is a formatted message. In a profile
  of 3 nodes, `shed_turn` alone took 4.4%.
- The client's retry budget is per vat. With thousands of vats, its 8 initial tokens probably never run out.
- Iterations get long, as above. On starved cores purchases then outlasted `recovery_timeout`, and took 35 attempts per commit.

### Still open

- A hot execution in Furlong costs about 80 µs, by its share of a profile with 2 members per batch. Forming one batch per log
  entry should lower that, and would put the executions on the path of the commit.
- On starved cores the heap's reserve falls behind, and a growing entry run faults in huge pages for up to 100 ms.

## From f18b992 to 5f9a49e

**The highest rate fell to 161,000/s in all three rounds, against 209,000, 238,000 and 208,000/s for c142fa1 in the same sitting.** The record,
race detection, bounded steps and new admission rules arrived together with the rounds below. The loss was not bisected, and **no
change below was measured by a search of its own,** so one of them may be part of it. The log grew from 1,220 to 1,490 bytes per
transaction, and the record is 41% of the checkpoint thread.

Figures are from separate machines of family 25 at full scale, unless stated. The experimental generator skipped verification; the final
runs did not. Equal runs differed by 10%, so small effects were measured by switching a variant on all nodes at once, every 0.1 to 0.8 s,
and dividing the event loops' busy time by their requests. Two equal variants then agreed within 1% in most trials, and within 3% in all.
Builds were compared as two clusters side by side.

| Round | Evidence | Change | Its own gain |
|---|---|---|---|
| 14 | A flat profile: apart from `memmove` (9%), no function above 4%. Purchases are about 45% of it | One codegen unit | 44.8 to 42.4 µs, in one pair of runs. A release build takes about 170 s instead of 90. Profile-guided builds of 16 units gained 14 to 17% in most trials |
| 15 | At 160,000/s every loop was 80 to 90% busy, with 0.65 socket writes per transaction | Above 75% utilization the pause interval grows to 2 ms instead of 0.5 | With a threshold of 50%: 47.4 to 39.9 µs at 170,000/s, and 39.2 to 34.0 at 215,000/s. **It costs latency:** a single's p50 near 160,000/s is 12 to 15 ms instead of 7. That it raises the highest rate is not shown |
| 16 | Singles had a p99 of 400 to 1,300 ms while hot purchases had 60 to 220. In fair order the most popular vat runs last, and alone pays for a shortage | Half of the service goes by age until a backlog's first refusal | At 170,000/s, the 90th percentile of the p99 per 100 ms: singles 106 to 45 ms, hot purchases 98 to 66. One trial. No gain once a node is saturated for seconds |
| 17 | The leader of the most popular right had a backlog all the time, and some peers a tenth of it | A turn weighs 4 writes instead of 2. Saturated nodes shed at a ratio of 1.05 after 3 s, and again after 4 s | With rotating cores, the eight nodes without the sequencer now have nearly equal backlogs. The large move comes one trial earlier. The second trial had a p99 of 53 to 72 ms at 150,000/s in 5 of 6 runs; before, that at 160,000/s had 76 to 1,286 |
| 18 | Prefetching was never measured at full scale | The calls for commits, timers, the trimming of history and the log buffer are deleted | See below |

| Switched off | More time per request |
|---|---|
| All prefetching | 2% (-1 to 5% in four trials); 9% on the busy shared machine |
| That of replicas; of turns; of messages, on the shared machine | 3%; 1.5%; 0.6%. They stay |
| That of commits, timers, history and the log buffer, on the shared machine | -1%. Deleted |
| That of the allocator, on the shared machine | 0%. It stays, because without any prefetching `__rust_alloc` had 3.6% of a profile |
| The allocator's stacks | 5% (2 to 9%). They stay |

### What failed, and wrong guesses

- **Huge pages for the code,** by copying it to an anonymous mapping: 40.2 against 40.7 µs, and 34.0 against 34.0.
- **History that keeps only the changed column,** so that the old row is freed while it is in the CPU cache: 42.7 against 43.0 µs, and 40.2 against 39.2.
- **192 turns per run** instead of 64: no gain, and 8% worse at saturation.
- **Rotating the protocol threads over the cores** every 15 to 50 ms. A node's backlog comes and goes within seconds, and rotation made it
  steady, so the cause is the speed of the virtual cores. That exposed the imbalance of round 17. But the highest passing rates were 170,000,
  150,000 and 150,000/s, against 185,000, 170,000 and none in a run with long stalls.
- **A weight of 12 instead of 18 for a sequenced execution** left the sequencer saturated for seconds. It is 21 in the new units.
- I deleted all prefetching after the first measurement, and restored it after the second. I expected round 16 to gain 15% of the rate.

### Other benchmarks in the final sitting

| | c142fa1 | 5f9a49e |
|---|---|---|
| `hot-object` at 20,000/s as the callee, p99 in ms | 59, 24, 15 | 400, 35, 31 |
| As the target | 4,391; 99; 28 | 9,306; 4,379; 94 |
| Write of 100 KiB; of 4,000 KiB, p50 in ms | 1.9; 30 | 4.1, 4.0; 95, 84 |
| Query of 10,000 objects; of 1 | 101; 0.8 | 140, 157; 0.4, 0.3 |
| Transaction over 256 vats | 5.9 | 8.6, 8.5 |

### What to try next

- Search with the pause of round 15 off, and with the record off. At 161,000/s the busiest thread still sleeps for a seventh of the time.
- Overloaded protocol threads take 33 to 50 µs per transaction, and the other threads 10 to 16 more, against a roofline of 35 for all. Twice
  PostgreSQL needs about 30 µs on the protocol threads, which only cheaper purchases and a profile-guided build together seem able to give.
- One refusal turns a shortage of a few percent into a p99 of seconds, because the repeats add load.
- The leader of a hot target spends 21% of its time on a first execution that only finds the cells.
