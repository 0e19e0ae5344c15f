# A node assembles whole transactions for each follower

## Problem

[Pages split transactions](../../bugs/record/pages-split-transactions.md). A follower also got every class, never learned that a month was complete, and sent a
cursor of 183 KB for 5,000 unused vats with each poll. The logic existed twice, in Rust and in TypeScript. The commit path may pay nothing for a fix.

## Order

The chosen option [broke the order of the indexes](../../bugs/record/turns-out-of-index-order.md). It now needs `index_order: false`, and by default a cycle shares a page.

| Option | Verdict |
|---|---|
| Hold back a transaction until all its turns are at the front of their timelines | Timelines apply independent transactions in different orders, so fronts wait for each other |
| Return such a cycle in one page, so that positions stay a prefix | With many concurrent transactions on few vats, cycles overlap for as long as the load lasts. The page would have no bound |
| Return everything up to a clock that all timelines have closed | One lost vat stops all others, and every idle vat has to promise a clock |
| Always order by clock | A write between another transaction's vote and its application inverts the clocks, so most timelines would leave the order of their indexes |
| The order of the indexes, and in a cycle the lowest clock passes | Chosen. A transaction has a higher clock than those it depends on, so passing is safe. In a Furlong run, 2 of 90,390 turns followed a later one |
| Store the participants in every turn | It would spare a follower of some vats the search for the root. It costs log bytes in each prepare, and earlier turns lack it |

The cursor lists the turns that have passed, in `ahead`. A `Counter` stores its total in the timeline's order, which would show the addition of a transaction
that was passed. So the follower shifts totals by the deltas of the turns that were reordered. Only deltas would have broken every program that stores `value`.

A message has no turn in its source. Its handler's clock is above those of all turns up to the sender, so it waits for the source's turns with lower clocks.

The record has no read sets. So a transaction that waits for a lost vat also delays the later turns of its other vats.

**A turn that never comes.** A cursor of 0.5.0 can be past some turns of a transaction. A turn anywhere proves that all participants had prepared it. So once a later poll's
attempts have finished in a timeline, and the turn is not up to there, it is before the cursor. A flag in the cursor would be cheaper, but applications set positions.

**The end.** The leaders' ends split the transactions of that moment. Dropping the remainders as they arrive would leave the totals of counters stale. So `skip_to_end` follows
from those ends to the next watermark, and discards the pages.

**An export** can hand over a cursor in the same form. `positions` are the turn counts of its cut. It applies each prepared transaction that has a turn in the cut, or that it
chooses to include, and lists that transaction's later turns in `ahead`. The follower then skips them, and adds their deltas to the totals of earlier turns.

## Completeness

Finance groups by `time`, which is the start of an execution. "Answered before" was simpler, but lets a slow call arrive in a closed month. So each poll also returns the earliest
time of the node's running calls. Whatever is earlier has a turn or an attempt in its root, and is complete when the poll has settled and those turns are returned.
A follower with a backlog gets no time, because the times of unread turns are unknown.

## A cursor without the unused vats

| Option | Verdict |
|---|---|
| Compress the positions | Still linear, since epochs are random |
| Send differences to a cursor that the node has cached | The caller must merge them and repeat after a miss, which is a library |
| Store the base in the cluster | State for each follower, with its own expiry and repair |
| Only a clock, before which all is read | A wrong clock or a rollback would be a silent gap |
| A set, a clock, and a checksum of the positions and epochs | Chosen. The clock only helps to restore the positions, and the checksum proves them. The rest of the follower is unchanged |

The 5,000 vats of the trial were not idle: a shard deactivates none below 8,192 replicas. So the criterion is the clock of the last entry, and not idleness.

The checksum needs all unlisted vats. While one is lost, the others continue unverified, and the 32 vats with the latest entries, which stay listed, reveal a rollback.
Checksums of buckets would have delayed unrelated vats instead. An expired turn looks like an expired gap without turns, and the checksum tells the two apart.

## Measurements

Three nodes and the clients shared 2 cores of a busy machine. These are single runs. The new binary is a debug build, and that of 0.5.0 is optimized.

| | 0.5.0 | Now |
|---|---|---|
| The cursor of 5,000 unused vats | 182,920 bytes | 1,911 bytes |
| An empty poll with it | 0.05 s | 0.05 to 0.07 s |
| The first page after a restart of all nodes | 0.08 s | 0.38 s |
| Lines of the Rust and the Node.js follower | 435 and 699 | 114 and 229 |

The whole record of `bench furlong --scale 0.05 --rate 4000 --duration 15`, over HTTP from Python:

| | Turns | JSON | First version | With the bounded read-ahead |
|---|---|---|---|---|
| Single turns | 90,390 | 228 MB | 33.5 s | 35.5 s |
| Whole transactions | 90,390 | 228 MB | 109.6 s | 34.4 s |
| One class | 19,259 | 18 MB | 8.7 s | 13.3 s |

No logged byte and no step of a commit has changed, so Furlong's rate was not measured again. A poll scans the node's running transactions once more.

## Wrong guesses

- The first version read ahead in every timeline, and assumed 1.5 KB a turn. The large turns of Furlong's load exceeded the buffer, which was then dropped and read again for each page.
  Reads now follow the measured size, and a buffer that is half full gets only the turns that a transaction waits for.
- A confirmed poll and the unconfirmed one after it each activated a page of idle vats. An existing test counted 4,801 activations.
- The random test missed a follower that trusts the end of a message's source from the same poll, until the history could run 15 steps between two leaders' replies.
  It now fails with each of four such mutations.
