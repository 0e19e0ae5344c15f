# One memory budget per node

## Problem

Each buffer had a limit of its own, or none, and the limits added up to more than 4 GiB. Legal inputs killed nodes.
With 0.1.0, 8 clients that increment a number beside an unchanged field of 1 MB took a node past 3 GiB within 15 s.

## Options

| Option | Result |
|---|---|
| Every holder reserves its bytes from a shared counter | Not built. It misses what nobody lists: the spare capacity of vectors, the state store's compaction, TLS buffers, JSON trees. In the runs below, the sizes that the node reports explained about half of its heap. |
| Read the resident size | Not built. It includes free pages, so it does not fall when work ends, and reading it is a system call. |
| Count live bytes in the allocator | Chosen. Only calls that pass the per-thread stacks count, and a thread publishes every 64 KiB. The core reads one atomic, which tests replace. |

Measurement alone is not enough. A follower cannot refuse all entries because of pressure: two nodes could each wait for the
other to commit what holds their memory. So replication's limits became parts of the budget.

## Large fields

Entries already held patches. The memory went to row history, which kept a whole row per write. A large row is now a list
of shared segments, and history keeps the old values of changed columns only. The case above peaks at 68 MiB.

Checkpoints, backups and new leaders applied patches to whole rows and held them all, so a few kilobytes of log could need
gigabytes. They now hold the combined patch (`RowUpdate`), and read the row only while they use it.

A fetch from another node still sends the whole row: 3.3 ms of CPU per call instead of 0.4 ms. Fetching columns lazily was
not built. Field access is synchronous, so each miss would cost an execution and a round trip.

## What failed

All with a budget of 1 GiB.

| Input | Failure | Cause and change |
|---|---|---|
| Writers of 4 MB in 300 or 1,000 vats | 1.8 to 1.9 GiB, although admission had stopped | Limits per timeline do not bound a node. Uncommitted entries had no total, a lagging follower asked for the entries of all timelines at once, and each timeline reserved its last run's size for its next entry. Bounding all three gave 841 MiB with 300 vats; they were not measured separately. |
| 1,000 such writers, on a disk so contended that many calls got `timeline_unavailable` | 1,091 MiB | Probably the entries of other leaders. Dropping all those above 256 KiB at three quarters of the budget was not live: with two followers overdrawn, neither the entry nor an abort behind it commits, so their transactions never free their memory. A test reproduces the stall. A follower now accepts one per sync. The effect on the peak has not been measured. |
| The same data as HTTP arguments | 1,040 MiB | A body is copied three more times after it is admitted. The check now counts the copies. |
| 4 queries over 1.2 GB in one vat | `overloaded` forever | An execution's limit was half of the budget, which it could not reach beside 140 MiB of buffers. It is 3/8. |
| The same over 1,200 vats | Over 3 GiB | The limit was checked where replies arrive, but leaders had built all replies before the first was sent. The first fix served 1/64 of the budget at one instant, and gave further fetches empty replies. Over 600 vats, one node then peaked at 789 MiB and answered `limit_exceeded` in 5 s. Three nodes stayed up, but had not answered after a minute: the transport dropped replies, and two nodes sent 19 GB each. [Flow control](../admission/fetch-flow-control.md) replaced it. |
| 4 HTTP queries that return 14,400,000 numbers | 2,244 MiB | The result became a tree of values and then one of JSON. It is now serialized from its encoding. The results of calls, of at most 4 MiB, still use the trees. |
| A bulk load, 1,000 writers or wide queries, with the budget taken from `RLIMIT_DATA` | Nodes ended. In the traced bulk load, an allocation failed with 667 MiB in use | That limit counted up to 440 MiB more than the live heap. The budget is now half of it. |
| Idle after 5,000,000 entries | 265 MiB resident with 36 MiB live | Purges took only whole huge pages. Purging small ones gave 127 MiB. Threads now also give up their stacks of free blocks. |

Ending every large execution at the threshold would let equal ones end each other repeatedly, so the first to meet
pressure is exempt.

## Cost

`bench furlong --scale 0.05 --rate 5000` on three local nodes, beside 0.1.0 at the same time, with a load average of 70
to 90 on 32 cores. CPU per transaction was 162 and 166 µs in the first pair, then 126 for 0.1.0 against 156, and 167 against
171. That is too noisy to decide, and the newer binary had other changes. In its profile, the functions that the budget,
the history and the gaps add take about 0.2% of the samples, not counting what is inlined.

## A reserve below a control group's limit

The budget was the whole limit of the group, above which the kernel kills the process. With a limit of 256 MiB and 32 writers of 200 KB, anonymous memory peaked at
246 MiB in one run here, and at 249 to 277 MiB in the four that found it. The last third of a small budget is too little for stacks and for the free pages of each thread, which do not
shrink with the budget. The same load passes with 512 MiB, so the reserve is a constant and no fraction: 64 MiB. Two runs then peaked at 191 and 192 MiB. The limit's file was a mock,
so no kill was observed.
