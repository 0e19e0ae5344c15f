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
