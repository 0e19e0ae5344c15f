# The restart after a bulk load

## Problem

A node's first commit must come within 2 s of its start. After a bulk load that outran the checkpoints it took 5 s.

## Causes

Three nodes on one shared disk, killed together. The machine was busy, and equal runs differed by up to three times.

| Finding | Evidence | Change |
|---|---|---|
| The limit of 384 MiB left out the running checkpoint, and was doubled for followers | 552 to 574 MiB of log, 4.8 s | 192 MiB for both checkpoints together. A follower takes half a checkpoint more into each. |
| A large run doubled again and again during the replay | Growing vectors had 9% of the samples, besides their page faults | It grows once, by the ratio of the log's size to what has been read. |
| A frame that crossed the end of the read buffer was read again | 403 MiB read for 151 MiB of log | The buffer keeps that part. About 495 MiB are now read for 245 MiB. |
| A new leader caches every row without a checkpoint | 3.8 s with 161 MiB of rows of 100 bytes, after the three changes above | A checkpoint also starts at a number of rows, and a second such number is a backlog. 0.84 s at twice 300,000. |

The first version of the second change multiplied entries from the checkpoint too, and could request terabytes and abort every start. A
review found that, and the growth is now capped by the rest of the log. The gains of the second and third were not timed apart. The row limit became 400,000, to keep clear of Furlong's checkpoints.

A plain lower limit has a flaw: after a restart the whole replayed log is one checkpoint, and the node would refuse its first
call until that had finished. So each checkpoint leaves the next at least `checkpoint_bytes`, and replayed rows do not count. The
price is that a second crash during that checkpoint replays up to 80 MiB more: 2.7 s in one such run.

## Huge pages

At the limit of the backlog, with rows of 4 KiB:

| Build | Seconds to the first commit |
|---|---|
| With all four changes, and `checkpoint_bytes` of 64 MiB | 3.3, 1.4, 1.1, 1.1, 1.2, 1.1, 1.5 |
| 202fbaa, beside two other measurements | 3.7, 4.4, 3.5; with rows of 100 bytes 4.9, 2.8, 1.0 |
| 202fbaa, by itself | 4.1, 3.5, 3.8, 3.9, 4.4, 1.4; with rows of 100 bytes 1.2, 4.4, 1.7 |
| The same with `MIMALLOC_ALLOW_THP=0` | 1.0, 2.2, 1.1, 1.1, 1.5 |

I first took the 3.3 s for contention on the disk. It is a second mode: recovery ends after 1.0 to 1.1 s in every traced run, and then the
new leader answers no ping for over 2 s, which is when it builds its row cache. The last row points to huge pages, either their faults
in this virtual machine or the heap thread's collapse of a heap that has just passed its threshold. The runs did not alternate.

In a later profile of a restart, that collapse had 16% of all samples. Huge pages now start 5 s after the process, and a new leader builds its
cache in steps, so it keeps answering. With three nodes on 4 cores:

| Rows | Replay in steps | Also late huge pages, and the record's details in the log |
|---|---|---|
| 4 KiB | 1.80, 1.63, 1.89 | 1.31, 1.50, 1.61 |
| 100 bytes | 1.64, 1.66, 1.64 | 1.95, 1.52, 1.55 |
| 1 byte | 0.92, 0.84, 0.88 | 0.82, 0.99, 0.94 |

The second mode did not appear in these 18 runs, but the margin is thin.

## What it costs

A checkpoint can now stall for 112 MiB of log instead of 384 before work is refused. A load that outruns the checkpoints for
good gets `overloaded` earlier, at the same throughput.

## Not done

The log is read twice: once to tell a torn tail from damage, and once to replay it. Reads were 60% of the recovery. One pass
needs either a copy of the log in memory, whose page faults cost about as much here, or a replay before the data directory is
known to be intact.

The first measurement only wrote as fast as it could, and hoped to outrun the checkpoints. Its logs had 50 to 570 MiB. It now
starves the checkpoint threads and kills the nodes at the first refusal, which is the worst case every time.
