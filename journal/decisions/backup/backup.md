# Backup: a cut by hybrid clock, read from pinned replicas

## Problem

A backup must be one consistent snapshot of 12,000 timelines under load, with prepared attempts and messages in flight. At
600 nodes some leader fails during most backups, so a design that starts over after each election might never finish.

## The cut

| Option | Verdict |
|---|---|
| Pause commits everywhere | Not built. One slow node would stall all 600. |
| A query at one timestamp | Not built. Row history covers only application rows, for seconds, and dies with the leader. Outcomes, outboxes and timers have none. |
| Chandy-Lamport markers | Not built. It needs reliable ordered channels, and ours lose and reorder. |
| Of each timeline, the longest log prefix with no clock above T | Chosen. The transaction layer needed one method, to advance its clock. |

Entries and messages already carry the hybrid clock, and whatever depends on an entry leaves after it commits. So an entry
at or below T depends only on such entries, and the cut equals a power loss that lost all messages. Recovery does the rest.

Checking that argument turned up five conditions:

1. Sealing a timeline with an entry above T is not enough; the node's clock must pass T too. Otherwise a later entry, outside
   the prefix, causes a message with a low clock. With that step removed, the simulator fails at seed 11. With clocks removed
   from messages, it fails at seed 0. The real code passes 3,000 seeds, each with clock steps, and many with a crash.
2. T must cover entries that followers hold and have not applied, since the leader that acknowledged them may be unreachable.
3. The directory has no clock. It is read again after each round that sealed rows, until the new timelines are all empty. A
   deploy in between restarts the backup, because it might drop a class that the cut still has.
4. Causality through a client is not covered, since requests carry no clock. That needs skew above the client's round trip,
   and is the limit that queries have. Closing it would need a pause or a commit wait; it is documented instead.
5. Ballots contain epochs, which are entry indexes. A sealed prefix includes the first entry of every epoch that it knows, but
   a salvaged one may not, so a restore adds 2^32 to every index.

## The rows at the cut

| Option | Verdict |
|---|---|
| A copy-on-write map on the leader | Not built. It adds a branch to every write, grows for as long as the backup runs, and dies with the leader. |
| A store view, plus the runs that checkpoints take until one passes T | Chosen. Nothing on the write path, and memory stops growing at the seal. |

Every replica pins, and all sealed replicas have identical rows. So the reader continues on another node from the same key.
Killing 1 of 9 nodes 2.5 s into a backup caused no restart, and it took 32.6 s against 32.7 s.

## What failed

- The first run of the load test with a dead node failed. Spare vats that were granted just as the node died wait for all
  their founders, so they could not be sealed until the directory gave them up, minutes later. "No majority has a replica"
  cannot simply mean empty, because two wiped disks look the same. A founder now reports a timeline as uncreated only if it
  was added while that process ran.
- 16 concurrent reads with serial chunk writes took 33 s for 5 s of CPU time. I first suspected a 40 ms timer, since 13,362
  timelines / 16 x 40 ms is 33 s, but the path has none. 64 reads and 4 overlapping writes take 9 to 12 s. Both were changed
  at once, so their shares are unknown.

## Measurements

9 nodes with Furlong's full data: 13,350 timelines, 4.3 million rows, 181 MiB in the backup. The 32 cores were shared with
other work at a load average of 75 to 100, so the times are upper bounds. S3 was SeaweedFS 4.18 on loopback.

| | Time | CPU of the command | Its peak memory |
|---|---|---|---|
| Backup to a directory, at 5,000 transactions/s | 8.7 s, 12.1 s | 4.0 s, 3.6 s | 197 MiB, 140 MiB |
| Backup to S3, likewise | 12.3 s | 3.6 s | 155 MiB |
| Restore from S3 to 5 nodes, until all timelines serve | 32.8 s, 40.3 s | 19.5 s, 17.1 s | 383 MiB, 453 MiB |

The median one-timeline latency was 33 ms during those backups and 22 ms outside them. On so loaded a machine that says
little. On three nodes with a core each, backups in a row raised the p99 from 8 to 15 ms to 50, 76 and 229 ms, although the
export thread has a lower priority. Each backup of 4,400 timelines caused 2 to 3 checkpoints per node.

A test of a salvage from a copied disk found that `status` called such a timeline available: it counted the copy, which
casts no vote. The salvage then learned of the loss only from its seal's timeout of 20 s.

## A backup in the foreground's latency

The p99 of each 200 ms, next to the times at which chunks appeared, separated three phases. It was 4 to 10 ms around the backups.

| Phase | p99, ms | Cause | Change |
|---|---|---|---|
| The seal, 0.6 s | 29 to 49 | 1,450 leaders per node proposed at once. Each round forced a checkpoint, and built its reply as a tree of JSON values. | 128 leaders per round, one checkpoint after the last, and direct serialization |
| The reads, 1.5 s | 16 to 28 | The export thread took half as much CPU as the protocol thread, in pieces of 1 MiB. | Pages of 256 KiB, and a pause of three times the work |
| The end, in one of two backups | 78 to 102 | Probably the pin's drop on the protocol thread. It held the last reference to tables that a compaction had replaced, and so deleted their files. | The next checkpoint job drops it. |

The causes come from a profile and from reading; the changes were made together. Over backups in a row the one-timeline p99 is now 17.1,
11.2 and 8.2 ms, against 6.1, 6.4 and 6.2 without. The 50, 76 and 229 ms above are from a busier day, whose default runs had 8 to 15 ms.
A backup takes 4 to 13 s instead of 2. What remains was not traced; the backup's own synced writes share the log's disk.

With fewer checkpoints, a follower is more often past the cut without being sealed. If it must stand in for a failed node, it now copies
its open run.

## The restore and the key

A restore writes data directories offline, because replication then needs no import path and a failure leaves nothing
running. The price is that one machine holds all replicas until they are copied. Leaving the key out of every backup would
make the loss of one small file fatal to all tokens, and uploading it would make a readable bucket a way to write to the
cluster. So it goes only where file modes protect it.
