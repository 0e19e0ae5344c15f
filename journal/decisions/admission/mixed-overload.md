# Hot purchases keep their share in an overload of one-vat calls

## Problem

With [permits](permits.md), a burst of the Furlong mix still starved the hot object. On 9 real nodes with 4 cores and 100,000 requests/s, 45,000 to 51,000 one-vat
calls/s committed, and only 30 to 255 hot purchases/s. Most refusals named the commits of the hot vat, and hundreds of streams closed.

## Causes

A log of each node's steps, limits and refused attempts showed three, and cleared one suspect.

1. **The hot vat paid for all vats of its node.** A leader gave one load to the commits of its 180 vats together. The other vats had more slots than calls, so only the
   hot vat's limit shrank, to 4 to 14 slots for each root. That shortened no step, since one-vat calls took the time.
2. **A lock is held for a dozen steps.** At a target of 25 ms the steps averaged 30 to 35 ms, and a hot purchase waited 0.5 s for locks and 0.3 s each for its votes and its decision.
   The accounts of popular payees then became contended, and a purchase kept its slot of the hot vat while it waited for them.
3. **A few queries stopped the stream.** An `auditSale` that fails three validations reserves its rows, the catalog among them. The sequencer then refuses each submission
   in flight, and those return through the limit of locks. With 3 to 29 such queries per second, the stream fell from 490 to 3 to 93 commits/s.

**The closed streams are a symptom.** Each contended account opens a stream, which closes when it is idle. One run opened 787 and closed 81, and a branch asked the witness only once.
The hot object's stream was replaced once in it.

## Design

- Each limit is a source of its own in `admission/load.rs`, so a vat gets only the load of its own requests. A turn counts as two requests, like a slot. So the queue of turns, which
  refuses all kinds alike, reacts first.
- For 1 s after a reservation has waited beyond its target, new turns have a step target of 12 ms.
- A node that has refused a turn within 1 s also refuses a query that would reserve a hot row.

## Options

A target step for each source, in ms, before the first of those rules. One run each, with the load of the problem:

| Turns, node, commits, reads | Hot purchases/s | Purchases/s | One-vat calls/s | Simulator |
|---|---|---|---|---|
| 25, 25, 25, 25 | 255 | 1,932 | 44,779 | Fails the burst of 20 s |
| 10, 25, 25, 10 | 381 | 2,609 | 40,248 | 10, 25, 25, 25 fails the short burst at five times the capacity. So does 12, 25, 25, 4 |
| 5, 25, 25, 10 | 524 | 2,955 | 35,044 | So does 5, 25, 25, 25 |
| 12, 25, 25, 12 and 18, 25, 25, 6 | Not run | | | They pass the short bursts, and fail that of 20 s |

So a lower target for all work without locks was not taken. The simulator's nodes are 20 times slower, and their frames take much of a short step. Its Furlong mix has no contended accounts,
and so gains nothing for that cost. Seed 1, from 7,000 to 35,000/s, in commits/s. Before the burst it has about 164, 373 and 6,277.

| Simulator | Burst | Hot purchases | Other purchases | One-vat calls |
|---|---|---|---|---|
| A turn counts as one request | 8 s | 136 | 300 | 6,403 |
| And the target of turns is always 12 ms | 8 s | 114 | 257 | 4,738 |
| Or the shares are squared | 8 s | 144 | 332 | 6,325 |
| **A turn counts as two** | 8 s | 156 | 346 | 6,031 |
| The same | 20 s | 140 | 323 | 5,659 |
| As three | 20 s | 138 | 323 | 5,598 |
| As two, with a target of 18 ms | 20 s | 122 | 290 | 4,867 |

Each rule by itself, on 9 real nodes with 2 cores, from 4,000 to 50,000/s. Builds kept the machine's load average at 75 to 140, and each row is one run, so differences below twofold say little.
An unchanged mix has one hot purchase for 38 one-vat calls.

| Real processes | Burst | Hot purchases/s | Purchases/s | One-vat calls/s |
|---|---|---|---|---|
| Before | 8 s | 52 | 814 | 20,522 |
| Only a target of 6 ms for turns | 8 s | 99 | 958 | 12,093 |
| Only the load for each vat | 8 s | 154 | 976 | 22,351 |
| And a turn counts as two, three runs | 8 s | 133 to 196 | 900 to 1,103 | 14,670 to 20,338 |
| That, and a target of 12 ms | 8 s | 215 | 1,307 | 16,393 |
| That at 25 ms, and no query ever reserves | 8 s; 14 s | 397; 238 | 1,232; 1,111 | 16,877; 15,491 |
| At 25 ms, and no query reserves in a backlog that has refused | 14 s | 156 | 915 | 13,465 |
| The same at 12 ms | 14 s | 395 | 1,447 | 14,617 |

In the last two rows queries still reserved, because clients hold back after refusals and the backlog ends. So the condition now lasts 1 s.

## Result

The same nodes and load, for 20 s. The builds alternated, at load averages of 29 to 131. The later one also has the other changes between those commits. Rates are those of the last 18 s.

| Commits/s | Before (47dcc6f5) | After (7f05344e) |
|---|---|---|
| Hot purchases | 117, 71, 79 | 269, 310, 515 |
| Their share of an unchanged mix | 27%, 18%, 21% | 77%, 104%, 103% |
| Their worst second | 7, 2, 2 | 58, 55, 459 |
| All purchases | 768, 713, 710 | 1,129, 1,173, 1,708 |
| Queries | 207, 210, 199 | 268, 258, 299 |
| One-vat calls | 16,712, 14,788, 14,420 | 13,443, 11,412, 19,227 |

The cost is about a fifth of the one-vat calls in the first two pairs. The load of the machine fell during the last run.
The capacity of these nodes was not measured, so the share of the mix stands in for the target of 80% of the rate at the capacity.

- The simulator's burst of 20 s at five times the capacity passes, with seed 1. CI omits it for its duration.
- A reproduction with the same load passed with 231 hot purchases/s beside 12,771 one-vat calls/s, which is 69% of the mix.
- With syncs of 60 ms on 3 real nodes, 120 of 121 hot purchases/s commit.

**The rules exposed two bugs.** `burst_causes_no_recovery_and_its_backlog_ends_within_2_s` had one recovery with its seed, [for causes that are fixed](../../bugs/admission/recoveries-in-burst.md).
The figures of this entry predate those fixes.

## `bench contention` with a killed leader

Seeds 9101 to 9120 ran once each at 7f05344e, 13 on 5 real nodes and 7 on 24. The nodes shared 3 cores, at load averages of 29 to 155. None had a violation or a crash.
A script killed the leader of the most contended object when the request rate jumped, and restarted it after 3 s. In five seeds it missed the burst. The other 15 mostly miss the targets:

| Nodes | Commits in the burst of 3 s, in % of the capacity | Former p99 within 2 s | Not within 5 s |
|---|---|---|---|
| 5 | 10, 13, 33, 53, 56, 58, 62, 88, 96, 111 | 5 of 10 | 1 |
| 24 | 7, 11, 60, 74, 99 | 0 of 5 | 3 |

The failover is a part of those 3 s, and the restart a part of the recovery. No earlier build ran for comparison, and these runs should be repeated on an idle machine.

## A lock queue refused calls with slow disks

With syncs of 60 ms, the simulator refused a call below the capacity in 4 of 8 seeds. The limit of a lock queue grows with the sync time, but that figure is zero
while over 256 KiB are unsynced, which such a disk reaches at 5,000 calls/s. The limit now also follows the node's last sample.

## Still open

- **Single seconds still fall to a sixth of the share.** One cause is a call that a stream has refused ten times: it commits alone, which stops the stream as a query did.
  The sequencer could let submissions wait for a reservation instead of refusing them. Some stops had neither cause, and are unexplained.
- A purchase that waits for the lock of an account keeps its slot of the hot vat.
- Queries keep more than their share, since each class has an equal part of a limit's queue.
- **A query that always needs a reservation of a hot row gets no result while its node refuses turns.** In the simulator's test of that rule, all audits are refused for 3 s, and hot purchases
  gain only 5%. A few such queries could share one reservation instead.
- The simulator needs a mix with popular accounts and many vats on each node. Its present one shows none of the three causes, so unit tests cover the first two rules.
