# Long steps on the protocol thread

## Problem

A call that set 650,000 entries blocked its leader for 1.3 s. The peers suspected the node, every timeline that it led held
an election, and the client repeated the call at the next leader. In 30 s that caused 5,000 elections and no commit.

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

## Decision

**Deploys** are loaded and the old code is freed on another thread, while turns continue on the old code. To the rest of
the cluster, that is a node that has not heard of the deploy yet. It confirms the installation only afterwards.

**Transactions** get a limit on their commit cost, weighted by the table above, which the background thread checks. It keeps
a step near half of the 750 to 1,000 ms after which a node is suspected.

We expected row handling to dominate, and planned to apply rows in slices under a lock. But 23 rows took longer than
100,000. In a profile of all cases, page faults and `memmove` took 10% and 7% of the samples, and applying rows 3%. A bound
of 20 ms therefore also needs entries that span frames and log records, which changes the log format. It was not built. The
other way to 20 ms, limits of 1 MiB and 7,000 rows, is below the documented size of one field.

## Results

At a load average of 80 to 100 on 32 cores:

| Case | Result | Longest wait of other vats, ms |
|---|---|---|
| 650,000 writes, in one vat or from another | `limit_exceeded`, no election | 99, 77 |
| 120,000 writes, two runs | One committed in 1 s. The other caused elections and timed out | 328, 1,285 |
| 120,000 writes from another vat, with fixed timeouts | Committed after 16 s | 609 |
| The deploy, two runs | No election | 275, 385 |
| The deploy on 0.1.0, one run | Elections | 1,334 |

So the limit leaves too little margin for a node that gets a third of a core. In the deploy's profile the loading is on the
loader threads; the remaining pause was not traced. The protocol thread still parses, checks and replicates the bundle.
