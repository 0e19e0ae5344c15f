# Use counts choose the sequencer, and a conflict waits

## Problem

TPC-C with 16 warehouses was metastable: on five one-core nodes it committed half of a load that it had served, for all 60 s after a burst of 3 s.
Counters in a patched build showed a chain in which one call's conflict changed the locks or the sequencer of others.

1. Longer commits made 800 stock entries a second hot, instead of 4.
2. A hot entry moved its vat's calls to another warehouse's stream, because the oldest stream won.
3. Their order id was then mispredicted, 1 to 8 times a second.
4. Each misprediction made every branch of that method lock up to 512 rows around each key for 60 s, also in the stock.
5. Those ranges refused calls, whose reservations refused further ones.

| Rejected, on real processes | Commits after the burst |
|---|---|
| No change | 50% |
| 256 or 64 calls in flight per node | 66%; 38% |
| A target step of 5 ms | 34% |
| No streams | 100%, but every hot object commits one call per commit time |

Early lock release and epochs as in Calvin put a network trip between two hot rows. A model bounds Zipf transfers with exponent 1.2 at 7,400 and 10,000 a second, against 43,000 for one stream.

## Decision

| Rule | Replaces |
|---|---|
| A call joins the stream of its most used hot row. A row follows only a row that is used more | Attraction by the age of streams |
| A blocked request of a stream waits, with a queue entry. Streams take turns in groups | A refusal, a round of reservations and another execution |
| It is refused only if it waits for an older transaction while an older one waits for it | Wait-die, which refuses in the common case: the holder came first |
| A call over several vats that a branch refuses joins that stream | Retry streams, which depended on the conflicts of others and on the delay of locks |
| Ranges are locked only in the fields whose keys were mispredicted | Ranges in every collection of the method |
| Only calls that can join no stream need permits for locks | Those permits for all calls, and the shorter target step |

A vat whose calls are mostly its own needs no rule: its district is used more than any stock entry of another vat.

**Ranges remain, and a method still learns them from a wrong prediction.** That departs from the aim that no call's locks depend on another's failure. What is learned is a property of the code, and
it covers only a collection that all those calls contend for anyway. [Positions](positions.md) instead would cost every call with a serial number as a key a round trip, and make it wait for the slowest earlier one.

## Wrong guesses

| Attempt | Result in the simulator |
|---|---|
| The queue alone, without any way for a cold call to join a stream | Wide payments never recovered from their burst, in 8 of 8 runs. A call with 25 vats always meets a branch, and its reservations block several more |
| With that way, permits for all locks and the shorter step | The last slow payment was at 3.7 and 4.0 s, against 3.4 and 4.3 s without them. So they are deleted |
| A row follows only after four uses in the other stream within 100 ms | No gain. The ranks already protect TPC-C, so it follows at once |
| Counting requests instead of commits | All calls wrongly predict the same item, which then ranks with the sale that selects it. With the item's vat as the sequencer, a sale stayed below 30 commits/s for 1.3 s |
| Following the item on behalf of calls that fail on it | The same for 0.5 to 1 s, on 10 of 12 seeds. It is now 5 of 12, and under 0.7 s |
| Following no row that has fewer than two commits | Better for that sale. But after a failover no row has any, so five streams kept deadlocking on one catalog: 2 to 260 commits/s instead of 1,300 |

## Results

`contention` in the simulator, with one seed each. The first two rows have all but the last rule, and five nodes at a slowdown of 12 and 5. The third also has [positions](positions.md), on 12 small machines.

| Shape | Attempts per commit around the burst | Lowest share of a kind | Return to the former p99 | Commits in the burst, per second |
|---|---|---|---|---|
| TPC-C, 2,000/s | 1.1 to 0.6 | 97 to 99% | 3.8 to 3.0 s | 1,850 to 1,760 |
| TPC-C, 4,500/s | 1.1 to 0.6 | 47 to 93% | 2.5 to 1.9 s | 4,800 to 4,640 |
| Wide payments | 1.9 to 1.2 | | 1.4 to 1.8 s | 410 to 1,180 |

Zipf transfers are unchanged on three seeds. On a fourth, their burst commits 1,460 a second instead of 2,080, with few conflicts; that was not traced.

`bench contention --shape tpcc --set rate=7000` on five real one-core nodes, whose cores the generator shared. The machine was busier in the second pair.
The new build also has other changes since 0.5.0.

| Build | Capacity | Commits at three times that | Lowest share of a kind | Return to the former p99 |
|---|---|---|---|---|
| 0.5.0 | 10,450; 5,840 | 4,940; 4,990 | 42%; 43% | Never; never |
| New | 10,080; 5,230 | 9,490; 3,900 | 95%; 91% | 2.1 s; 1.0 s |

So it recovers, and its capacity has not risen. The second burst missed 90% of the capacity, and the first run's trial at 15,700 a second committed only 4,900 in its one measured second.

**Open.** A one-vat call on a hot row is still an attempt, which costs two to three times a direct commit. That bounds TPC-C's capacity.
