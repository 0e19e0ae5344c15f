# The record: turns that describe themselves, kept where they were committed

## Problem

A trial marketplace could not answer a dispute. Three different transfers all read "transfer committed", because a turn had
only its target and its method, and a restart dropped every turn unless an archive was configured. Nothing could follow a
timeline either, except the command line.

The commit path may get no further sync, message or log entry, and a restart or a move must not slow down as history grows.

## Options

Only the chosen ones were built. The row on whole entries was measured with the archive's spool, which stores them.

| Question | Option | Verdict |
|---|---|---|
| Where changes come from | The row writes of the entry | Free, but wrong: an entry has only the last version of a row, so ten sales of a hot catalog would all show the tenth total. |
| | The executor puts them into each prepare | They would be logged twice, and the executor does not know a counter's value. |
| | Each leader derives them when it applies a commit | Chosen. An aborted attempt is never applied, so it cannot appear. |
| Arguments and result | In the turn of every participant | One read for a transaction, at the price of a copy in every prepare. |
| | Only in the root's | Chosen. The others have 8 bytes that join them with it. The result is taken from the result row at the commit: in the prepared turn it would differ from the sequencer's, and turn each amendment of a few bytes into a whole footprint. |
| Storage | Rows of the timeline | Replicated for free, but snapshots, moves and backups would grow with history, and expiry would need log entries. |
| | Whole entries in local files | 424 to 434 MiB per run. |
| | Only the turns in local files | Chosen: 217 to 222 MiB, with the indexes. Runs of many timelines share a compressed block. |
| After a move | Copy the record to the new replica | Move time would grow with history. |
| | The reader asks all nodes for a turn that a replica lacks | Chosen. The source of a snapshot has stored every turn before it, so no gap arises. A turn is lost when all of its nodes are removed. |
| Cursor | A timestamp | A prepared transaction is applied after later ones, so a reader would skip it. |
| | An index per timeline | Chosen. It is the same on every replica, so any of them can serve it. |

A stream's batch merges the footprints of its members, and thereby loses what each one did. Each member's turn therefore carries
its own writes until the batch is applied, and the leader then replays them. A batch of one member skips the replay.

## Measurements

`vatline bench furlong --peer-mix --scale 0.1 --rate 40000 --duration 20 --warmup 5 --seed ROUND`, on 9 nodes that shared 9 cores, with
the generator on 3 others. The variants alternated, each on a new cluster. Builds ran on the other 20 cores and the same disk. Before
is 0d3b152, and after is 81afd0a. No run had a violation.

| Variant | CPU per transaction, µs | Protocol thread, µs | Log bytes | One-timeline p99, ms |
|---|---|---|---|---|
| Before | 160, 156, 145 | 124, 124, 121 | 1,203, 1,248, 1,198 | 172, 118, 39 |
| After | 155, 155, 146 | 120, 124, 126 | 1,566, 1,555, 1,459 | 25, 51, 213 |
| After, `record.max_bytes = 0` | 159, 154, 155 | 128, 125, 126 | 1,561, 1,570, 1,545 | 33, 21, 30 |
| The same, spooling whole entries | 159, 157, 156 | 120, 123, 122 | 1,567, 1,556, 1,524 | 38, 29, 50 |

These runs cannot resolve the cost. Syncs per transaction varied from 0.05 to 0.25 with the load on the disk, which moves both
the CPU time and the p99 by more. A profile attributes about 0.5% of the nodes' CPU time to writing turns on the protocol thread, and
about 1.2% to extracting, compressing and indexing them on the checkpoint thread, half of that in LZ4. Neither includes allocation,
or copying and encrypting a log that is a quarter larger.

| Operation, on 1.3 million turns | Time |
|---|---|
| A purchase over five timelines, by object and time | 0.14 s |
| The same by id and target | 0.38 s |
| Following all of them from TypeScript | 16 s, or 80,000 turns/s |
| A start with a growing segment of 12 MiB, and without a record (one run each) | 195 and 122 ms |

## Wrong guesses

- An id was assumed to name one call. Numbers count per session and timeline, so the id that the HTTP API had sealed for one caller
  also matched other callers' calls. The turn now has the target's class and facet, and the node checks the seal against them.
- A counter of 0 has no cell. Skipping removed cells hid a reset to 0.
- The first follower asked the node that had answered first for all of its timelines, and so ran at the quarter of a core that one
  node allows: 19,000 turns/s, on busier cores. Ties now spread over the replicas, and 64 timelines are read at once instead of 16.
- A missing turn at first failed every search while any node was down, since that node might have it. Only a follower must
  wait; a search reports the gap and continues.
- Class names come from the deploy, which a node loads shortly after it starts to answer. In between it served `class: null`, and the
  example would have skipped a payout. A node now refuses a turn with an unknown class, until a minute after its start and the turn.
