# Long steps on the protocol thread

## Problem

A call that set 650,000 entries blocked its leader for 1.3 s. The peers suspected the node, every timeline that it led held
an election, and the client repeated the call at the next leader. In 30 s that caused 5,000 elections and no commit. The
target is that no legal transaction delays another vat by more than 20 ms.

The longest wait of calls to other vats, on three local nodes of 0.1.0 on a busy machine, one run each:

| Beside | ms |
|---|---|
| Nothing | 22 |
| 10,000 written entries | 22 |
| 100,000 written entries | 274 |
| 100,000 messages | 447 |
| 100,000 entries read one by one, or in one scan | 91, 93 |
| 3,000 scans | 28 |
| 23 entries of 1 MiB | 574 |
| A deploy of 9,000 methods | 355 |

We expected row handling to dominate, but 23 rows took longer than 100,000. Page faults and `memmove` took 10% and 7% of the
samples, and applying rows 3%.

## A limit alone was not enough

The first change limited the commit cost, weighted by that table, and loaded deploys on another thread. At a load average of
80 to 100, 120,000 writes still delayed other vats by 328 and 1,285 ms, the second time with elections. From another vat they
committed after 16 s, because the recovery timeout was fixed. Limits that give 20 ms, 1 MiB and 7,000 rows, are below the
documented size of one field.

Wall times on a shared machine hid the causes. So a node now counts its steps above 20 ms of CPU time, and logs each. Cutting
a profile at those log lines named the function in every case below. It also showed that the deploy's 275 to 385 ms were mostly
the machine: its long step took 25 ms.

## Bytes: fragments

| Option | Result |
|---|---|
| One entry, shared by reference between the log, the runs and the frames | Not built. It saves the copies, but other vats still wait behind 24 MiB in the connection and in the sync |
| Stage the writes as rows, then a marker, then move them | Not built. It writes everything twice, and backups and new leaders would meet half-applied transactions |
| **Split the batch's bytes over several entries** | Chosen. Fragments have 512 KiB, and 1 MiB is in flight |

The entries of a run are contiguous in memory, so the joined batch is a slice. A replica applies a batch only when its last
fragment is committed, so checkpoints, snapshots and backups never see a part of one. If the term ends earlier, the fragments count as
part of the next term's empty entry, but only once that entry is committed, since the true continuation could still replace it.

The first version awaited only the first fragment. A small last one then waited for a heartbeat, and a load of 1 MiB calls ran at 3
calls a second. Its window also bounded only a timeline, so 1,000 writers of 4 MB still overflowed the transport. Four leaders of a node
now send fragments at one time. The price is 1 MiB per commit latency for one timeline's large batches.

## Rows: parts under locks

| Option | Result |
|---|---|
| Suspend the timeline while its large step runs in slices | Not built. Every use of a leader would need a new waiting state |
| **Hold the transaction's own locks across the slices** | Chosen. To every reader, a half-applied footprint is a prepared one |

A footprint above `max_step_cost` is sent, validated and applied in parts of 1,024 writes or 1 MiB. Locking it takes constant
time, because its sorted rows are searched instead of indexed. The open entry is held during the application, so the vat's own
calls still wait. A prepare reaches the commit protocol only when it is validated, so that protocol is unchanged. Its timeouts grow
by 20 µs per unit of cost.

The profiles then showed these steps, one after another:

| Step | Change |
|---|---|
| 4,000 prepares at once: 88 to 131 ms | 64 in a step |
| A new leader builds its row cache | 4,096 writes in a flush |
| The first scan after a bulk load indexes every written key: 22 to 32 ms per 100,000 | A batch of 512 writes starts the index |
| A row cache of about 900,000 slots rehashes: 127 ms | 128 shards above 16,384 slots |
| A deploy decodes two bundles: 25 ms | A worker thread, which also frees large values |

From reading the code, and not measured apart: the background thread converts a large workspace, a fetch reads at most 2,048 rows,
and a block above 16 MiB grows by `mremap` instead of a copy.

## Results

`scripts/management/measure.py steps`, on three nodes with a budget of 1 GiB each. The first column of figures is one run on 20 cores
at a load average of 50. The others are two runs on 12 unshared cores, with a shared disk. So the CPU times compare better than the waits.

| Case | Before: longest wait; CPU in long steps, ms | Longest wait, ms | CPU in long steps, ms |
|---|---|---|---|
| Nothing | 12; 0 | 46, 9 | 0, 0 |
| 120,000 writes | 300; 291 | 35, 23 | 0, 0 |
| The same from another vat | 190; 386 | 46, 21 | 0, 0 |
| 120,000 messages | 585; 335 | 24, 32 | 0, 0 |
| 100,000 reads | 169; 98 | 20, 28 | 0, 0 |
| A scan of 100,000 entries | 119; 31 | 88, 20 | 0, 0 |
| 15,000 scans | 134; 27 | 36, 10 | 0, 0 |
| 4,000 participants | 1,129; 1,159, and 8,060 recoveries | 82, 82 | 57, 51 |
| 4 MiB | 82; 36 | 14, 36 | 0, 0 |
| 23 MiB | 633; 547, and 12 campaigns | 23, 23 | 20, 0 |
| The same from another vat | 3,741; 4,583, and 182 campaigns | 46, 62 | 106, 22 |
| Two deploys of 9,000 methods | 198; 52 | 36, 25 | 0, 0 |

No case now has a campaign or a recovery. **The 20 ms are still missed** by most waits, though on this disk also by an idle cluster.
The step that remains with 4,000 participants was not traced. Those with 23 MiB copy a turn's details of up to 8 MiB, or the unapplied
fragments at a checkpoint. A second conflict of a large transaction builds its whole lock set in one step, which was not measured.

Under memory pressure the bound is far off: beside 300 concurrent writers of 4 MB, other vats waited up to 2.6 s and 14 of their calls failed.
Beside a load of 5,000,000 entries they waited up to 335 ms.

The parts cost small transactions nothing measurable. Furlong at 10,000/s took 162, 165 and 164 µs of the protocol threads per
transaction without them, and 166, 163 and 166 µs with them, in alternating runs. Both builds had fragments, and neither had shards.
