# Snapshots of a timeline that is being written

## Problem

A snapshot was a view of the state store at one index, and the leader kept every later entry in memory until the transfer
ended, up to 384 MiB. At 22 MiB/s a timeline of 2 GiB takes 90 s, so 4 MB/s of writes reached the limit and the snapshot
started again, forever. A lost replica of such a timeline would never have been repaired.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Read the kept entries from the log on disk | The log is shared by all timelines, so one transfer would hold back its truncation, and reading one timeline means reading all. |
| Spool the kept entries to a file | A new file format, disk use that grows with the transfer, and a long catch-up afterwards. |
| The recipient logs entries while rows arrive | It cannot fold them without the rows, so the problem only changes sides. |
| Send the changed rows again | A patch of 100 bytes would cost its whole row, and a read on the protocol thread. The stream could be slower than the writes although the link is faster. |
| Send the later **writes** to rows that have been sent | Chosen. Never more bytes than the entries, no disk format changes, and neither end keeps anything that grows. |

The first plan switched views between checkpoint jobs, so that the recipient would always be at one index. That is
unnecessary. Writes set absolute values, so rows can be read from the live store at any moment, provided that the writes are
replayed up to the last checkpoint that a read can have seen. That also removed the view, which kept replaced tables on disk,
and the wait for a running checkpoint.

One trap: an `Insert` tells the checkpoint that the key is absent from the store, so that a later delete needs no tombstone. The
recipient can already have a newer row there, so the sender turns it into a `Put`.

Writes are not throttled. The recipient is about to receive them as a follower anyway, and throttling them would again
tie the entries in memory to the number of sessions.

## Two more ways never to finish

Both were found by reading, and have tests.

- The session with the fewest chunks went first. A second large snapshot therefore starved the first for longer than the
  recipient's timeout of 10 s. The first then started again with the fewest chunks, and starved the second. Sessions now take
  turns, and one that waits sends an empty chunk each second.
- Balancing could pass on the leadership in the middle of a transfer, once a minute. It now waits.

A crash or a graceful stop of either end still starts the snapshot again.

## Tests

Six rules were removed in turn. The tests missed three at first: the `Insert`, the release of passed entries, and a special case for
patches of absent rows. The last was unnecessary and is gone. For the others, the harness now shows a checkpoint in the store before
it reports it, as the real store does, and varies where the recipient's jobs end.

## State larger than memory

Each node had an `RLIMIT_DATA` of 1 GiB, which counts its private writable mappings, touched or not, and not the page cache.

| Run | Result |
|---|---|
| 2 GiB, loaded at full speed | Passed, with a peak of 578 MiB resident. |
| 4 GiB, loaded at full speed, on cores shared with two other clusters | **Two nodes ran out of memory,** after about 3 GiB. A backlog is held as entries, as cached rows and as a checkpoint's rows, and lagging followers add up to 384 MiB. That is the probable cause; it was not traced. |
| 4 GiB, loaded at 24 MiB/s, then moved under 6.8 MB/s of writes | Passed, with 593 MiB. The move took 151 s, in which 1 GB was written. |
| Then a follower was killed under that load | **The leader ran out of memory.** It keeps up to 256 MiB of entries for a replica that is down. |

None of these limits depends on the size of the state, but they add up to more than 1 GiB, and no setting lowers them all. One budget
for a node's memory would be the next step.

## At the speed of the disk

A vat of 1.6 GB was repaired at 14 MB/s, on a disk of 1,300. A drain at 80% load left 139,769 requests unanswered, after its recipients' checkpoints had stalled. During a bulk load, a snapshot started again 19 times.

| Cause | Change |
|---|---|
| A fixed rate of 32 MiB/s was too low without load, and far too high for small vats under load | The [adaptive rate](returning-zone.md), up to 1 GiB/s. A vat also counts as 16 KiB, for its election and changes of membership. 8 MiB are in flight to one node |
| Each job wrote the start of the log, the store's first key, so its table overlapped all others, and every sixth job rewrote them | A job with only rows omits that key. Ascending chunks then share one run. 512 MiB of them start a compaction |
| The recipient decoded and copied each row | It passes the received bytes to the store, as it does for entries |
| Snapshot jobs raised the store to 12 runs, at which the log's checkpoints wait for compaction, and callers with them | They wait from 8 runs on. A sender repeats a last chunk less often meanwhile |
| A recipient that stores less than the timeline writes can never finish | After one restart, the writers wait whenever it lacks a quarter of the kept entries, unless it has stalled for 2 s |

Together, an erased node got a vat of 1.09 GB in 4.4 s including its start, which is 250 MB/s, and wrote 1.10 GB. That is one run, on 4 shared cores at a load average of 60. The changes were not measured one by one.

The first version of the wait measured the queue of all entries that are kept for followers. Entries reach it only 3 s after their checkpoint, so it came too late; it now counts what that follower lacks.

A drain of one of 4 local nodes at 17,000/s moved 2,942 of 4,269 replicas in 50 s. The purchases' p99 per second had a median of 86 ms and a maximum of 156 ms, against 57 and 102 ms before the drain.
No call was unanswered and no node was degraded. That is one run, in which the load generator shared a core with the drained node.

**Not built:** one stream for many vats. Each small vat still takes an election and three changes of membership, so that repair follows the number of vats. Replacing a replica without them needs a new
rule for the identity of idle replicas. Backups and restores do not use the new rate.
