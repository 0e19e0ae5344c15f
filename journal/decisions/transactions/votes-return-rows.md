# Votes return rows instead of a fetch

**Problem.** An ordinary purchase took 12 trips. Two fetched its catalog, whose sales count no [guess](guessed-rows.md) can know. An unfunded purchase took 18: the fetch, a refused
prepare, a reservation, and the commit of its failure. Those are 2% of the purchases, so they were in the p99.

**Decision.** An attempt is treated like the branches of a stream, with the root as its sequencer. Both purchases take 10 trips since 8bc7d57b.

## Design

1. An inline call that has used a guess marks its prepares as amendable.
2. A participant does not validate the rows of such a prepare. Its vote has a **correction**: the locked cells that differ. Scans and outcomes are still validated.
3. If a counter's own value refuses an addition, the participant locks it exactly and returns it, in a stream too. The root applies the same rule to the returned rows.
4. With every vote, the root executes again, ahead of all queued turns. If that stays within the locks, it proposes `Decision::AmendedCommit`, and answers with that verdict.
   Otherwise it aborts, and the retry fetches. The variant is appended, so stored decisions decode unchanged.

| Pitfall | Rule | Checked by |
|---|---|---|
| The witness decides with any one participant | Every acceptor and record has all amendments | Three seeded bugs of the model |
| Every participant logs them | They have at most 4 KiB, and a correction 16 KiB | A scenario for the former |
| A duplicated prepare repeats the vote, but the correction is not stored. The guess would commit | A vote is sent once | A seeded bug of the model |
| The second execution can read a later wall time | The executor's clock counts like a vote's timestamp | The model's validity |
| The first execution's result or writes escape | Only the second verdict is answered, and participants apply the amendments | Three mutations, each caught by seed 1 |
| The true rows lead to other rows | Each row needs its own lock | A mutation, caught by seed 34 |
| A branch covers any row in a scanned range, because its vote has them all. An attempt's vote does not | Each scan needs an equal validated one | A scenario. A short run of seeds missed this bug |
| An amendment turns a lock into a write, or grows a row | Queries and the size limit treat every attempt like a branch | A unit test of `Locks` |
| A salvage infers an abort from a participant that has finished without a turn | It amends the footprints first. A successful second execution must keep every participant | A scenario that salvages and restores an amended commit |

Each of the three scenarios, and the unit test, failed when its rule was removed.

## Gain by itself

Trips are medians of `tests/costs`, with fixed delays.

| Purchase | Before | After |
|---|---|---|
| Ordinary | 12 | 10 |
| Unfunded | 18, read from the code | 10; 14 with a hot catalog |
| A node's first, before it has two rows of each class to guess from | 12 | 12 |

**With round trips of 30 ms** and jitter between all of 9 simulated nodes, on the 60 catalogs of `tests/costs`: 8bc7d57b against its parent, one seed, 3,000 purchases after a warm-up.
Cells are p50 / p90 / p99 in ms. About 75 purchases are unfunded, so their p99 is their maximum.

| Purchases | Before | After | Unfunded, before | Unfunded, after |
|---|---|---|---|---|
| 25/s | 196 / 228 / 330 | 165 / 186 / 302 | 268 / 298 / 316 | 169 / 279 / 408 |
| 200/s | 253 / 431 / 564 | 244 / 408 / 552 | 279 / 375 / 543 | 260 / 399 / 503 |
| 200/s on one hot catalog | 216 / 242 / 298 | 217 / 240 / 316 | 283 / 480 / 722 | 232 / 465 / 897 |

So the median gains its round trip, but **the p99 gains 8% at best**, and the slowest unfunded purchase was slower in two of the three. The likely cause is conflicts: at 200/s each catalog
is locked for about a third of the time. Furlong has 12,000 catalogs, and was not measured with these delays.

**Local nodes** could not resolve the gain. Six nodes and the generator shared 4 cores of a machine with a load of 130, at `--scale 0.02` for 8 s. The binaries alternated, and every run passed its verification.

| Runs 1, 2, 3 | Before | After |
|---|---|---|
| Purchase p50 / p99 in ms, at 5,000/s | 18 / 79, 11 / 41, 9.6 / 24 | 24 / 104, 7.8 / 21, 45 / 129 |
| That p50 over that of a one-timeline call | 2.7, 3.1, 3.2 | 2.6, 2.9, 2.4 |
| Executions per transaction | 1.187, 1.185, 1.186 | 1.181 each |
| Commits per second, of 20,000 offered | 17,700, 20,000, 18,600 | 19,900, 19,600, 10,800 |
| CPU µs per transaction at that rate | 100, 98, 89 | 96, 93, 114 |

The second execution replaces the one after the fetch. In the simulator an ordinary purchase has 470 allocations, which is exactly its bound, and logs 9,792 bytes.
On the local nodes, 14,099 attempts were amended and 42 were uncovered.

## What failed

A first build was lost. A second (a6cd50b4) failed 8 tests, for these reasons:

| Failure | Cause |
|---|---|
| Four tests of overload | **Not the protocol:** those tests never guess. The patch added one byte to each prepare, vote, proposal and test program, and the simulated processor charges for bytes. The suspect, a lost hint of a hot row, was wrong |
| 12 trips in the cost test | 30 calls on 30 nodes leave no node a row to guess from. That test stays, and a new one has a warm-up |
| 472 allocations | A second map of footprints |
| Two new scenarios | One audit omitted an account, and one call was too large to guess |

The messages now have separate variants, so an attempt without a guess sends the same bytes as before: a peak run had the same latencies with and without the change.
The lesson is that tests which require exactly zero refusals or recoveries are marginal, and one byte can flip them.

The suspect was a real cost all the same. A root that guesses a hot row is refused, and its reservation stopped the row's stream. It now fetches instead, which names the stream.
With guessing purchases on 60 overloaded nodes, the hot p99 of the first 1.25 s fell from 261–484 to 157–250 ms (one seed).

A seeded bug in which the root ignores an exactly locked counter survived 600 seeds. It only costs a retry, which `addition_out_of_bounds_fails_in_one_attempt` counts, so the mutation is deleted.

**The simulator's random programs had never guessed.** Three of four now may. 9,000 fresh seeds passed before the last rebases; 4,000 of them had 6,268 amended and 760 uncovered attempts.
A loaded 9-node cluster of 0.3.0 was killed twice and restarted on this build. It ran 73 and 74 recoveries, left nothing prepared, and had the right totals. No fixture keeps that check.

## Next steps

- A lock conflict counts as a failed guess, so under contention the method backs off and fetches again: the amended attempts fell from 7,042 to 2,397 in the most overloaded local run. Count only uncovered executions.
- A successful guess never refreshes the sample of its class. Corrections have only the locked cells, so they cannot either.

## Followers that release gated messages

With three voters, a follower can know one trip before its leader that an entry is committed, and could send its votes and acceptances. That would give 8 trips, and 11 for a hot purchase.
A trial of the pattern in the roofline program gained 0 to 9%, so it was dropped. Its code and table are lost. Without it the targets are 10 and 14 trips.
