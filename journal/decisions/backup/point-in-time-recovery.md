# Point-in-time recovery

## Problem

A test took a backup, made 2,000 payments and destroyed the cluster. The restore lost them all, although the archive was on. That archive had one object per vat
and five minutes, omitted the directory, and nothing said up to when it was complete.

## The cut

A backup's cut is a prefix of each log by hybrid clock, and that works at any clock. Reading the code found two exceptions:

- The directory's entries and messages had no clock. A backup reads the catalog last instead, which a recovery cannot. Both now carry the clock, so a vat or a deploy precedes its uses.
- A move logs a fence that is ahead of the node's clock, and it shared an entry with writes. It now has an empty entry, and the cut ignores empty entries.

Coordinated cuts like a backup's would also order unrelated calls of one client, and exclude attempts that were later aborted. They hold all answers for two round trips, and fail under faults, so
they were not built for each second. Moving the cut back past each aborted attempt was also rejected: it would drop acknowledged commits in order to omit an undecided one.

The first version therefore treated the cut as a power loss, and so could commit an execution whose abort a client had seen. The second read on past the cut for evidence of an abort.
That was still wrong where the archive ended before the abort, as it does when a lost timeline holds the restorable point. The burden of proof is now reversed, and nothing after the cut is read.

| Rule | Verdict |
|---|---|
| Commit unless a later ballot or closure aborts | Wrong if the archive ends first |
| Move the cut back until every prepared call is decided | Drops acknowledged commits |
| Commit if all participants hold an accepted commit, in any ballots | Wrong: the witness can hold an abort whose ballot lies between theirs |
| Commit if all hold one in the same ballot | Drops an acknowledged call once a recovery has overwritten one acceptance of ballot 0 |
| Search the entries for each first acceptance | An entry keeps only the last write of a row |
| Commit if a participant has applied it, or all have ever accepted ballot 0. An overwritten acceptor row keeps that in a column. For a batch: the sequencer has applied it, or the mirror or the closure has it | Chosen. It costs one row read per recovery ballot |

The same rule could decide a backup's cut, if backups kept the mirrors' rows. That would delete `leader/reversals.rs` and the retries of a cut.

## Knowing that the archive is complete

| Option | Verdict |
|---|---|
| Each node uploads a clock for its led timelines, and the minimum counts | A dead node holds the point forever. Ignoring it is wrong: a deposed leader that still reaches the bucket vouches for a vat whose new leader does not |
| An empty entry, or a confirmation, per vat and second | Costs messages for every vat, and keeps idle ones active |
| Each replica reports changes of its term and role, and each object has a fence | Chosen. A majority without a later term proves the leader's report, with no message. An unchanged vat costs no byte |

The fence is the durable ceiling that confirmed reads already use, so the proof survives restarts and wrong clocks. The capture does not wait for its sync, and reports the previous
ceiling, which costs half a second of the restorable point.

A timeline that no node has reported counts as unstarted up to the fences of a majority of its founders. A replica reports from its first vote on, so that is exact too.

## Who uploads

| Option | Verdict |
|---|---|
| Every replica | Three times the storage |
| Only the leader | A leader that loses its disk leaves a gap in the audit history |
| The leader at once, and a follower if it does not find the run in its peers' objects | Chosen. The same reads give each node the age of the restorable point |

## Reading one vat

Objects per node make a search for one vat linear in time: 86,400 indexes per node and day. Each 16th object therefore summarizes the last 16, up to five levels. A binary
tree would have fewer roots, but repeats each busy vat on every level.

## Measurements

`scripts/measure-recovery.sh` ran optimized builds without LTO. Three nodes, the generator and MinIO (2025-01-20) shared 4 cores and kept their files in memory. The machine has 32 cores, and
had a load of 30 to 140. [backup.md](../../../docs/backup.md#cost-and-speed) has the results.

**The cost was too high at first.** A profile at 10,000/s had 13% of the nodes' CPU time in the archive, and a third of that in LZ4. Each follower compressed, hashed and synced its runs, only to delete them a second later.

| Option | Verdict |
|---|---|
| Spool the runs of followers without compression | Not built: more disk writes, and a spool that fills sooner in an outage |
| Keep them in memory while the log has them, and spool only what no peer has uploaded by a checkpoint, a timeout or an election | Chosen |

The other load changed a transaction's total CPU time by more than the archive does, from 76 to 127 µs without one. So the last column divides the time outside the protocol threads by the time in them, and gives
the rise of that ratio as a share of all time. It omits the capture itself, about 0.4% in the profiles. The rounds alternated, at scale 0.1 and 15,000/s for 20 s each.

| Build | µs per transaction, without and with the archive | Added CPU time |
|---|---|---|
| Followers spool every run | 127 and 135; 85 and 92; 82 and 102 | 6.9%, 11.8%, 10.4% |
| Followers keep them in memory | 113 and 91; 87 and 85; 76 and 81 | 7.4%, 5.5%, 5.9% |

Three earlier rounds of the second build gave 3.1%, 7.5% and 4.1%. So the target of 5% is narrowly missed in CPU time. The protocol threads limit the throughput, which was not measured at its maximum.

`reproductions/idle_load.py --archive 1 --minio BINARY` checks restores and recoveries from MinIO against the clients' history, under kills, partitions, lost disks, moves and deploys.
MinIO also took backups and the archive in a bucket with object lock and a default retention. It accepted them without checksums too, so only a mock tests Amazon's rule.

## Next steps

- About a third of the remaining cost is LZ4. The library's encoder without bounds checks was not tried.
- Measure the highest throughput on idle machines, 30 million transactions on real disks, and Amazon S3.
- After a rollback, the comparison with the archive reads one timeline at a time, and it has not been timed on many vats.

## Wrong guesses

- Reports in spool files of an earlier process looked usable. Files are deleted out of order, so a stale report could get a later fence. Only their runs count.
- A node that was starting, or whose disk was not trusted, uploaded a fence without reports. By reading, a majority of such founders proved a new vat unstarted although it had commits. Its fence is now 0.
- A backup stores position 0 for a vat without content, although its log has entries. Such a vat's first run is marked, and covers everything before it.
