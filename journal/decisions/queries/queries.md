# Queries without log entries or restarts

## Problem

Queries were the slowest kind of request, and set the maximum rate on 600 machines. `auditSale` over four timelines took 8 trips
and wrote 4 synced entries. Each entry proved the leadership and kept the next leader's clock above the query's timestamp.
Two of the trips read the query's own root. A query of a hot row waited for every pending batch, found one above its
timestamp, and started again.

## Decisions

| Change | Gain |
|---|---|
| A **fence** replaces the entry: a timestamp that a majority accepts in memory, and that votes carry to the next leader | 4 entries to 0 |
| The first execution guesses the rows of the node's own timelines, which are then read in the same round as the others | 8 trips to 6, and one execution less |
| Only work whose entry had **committed** at the first contact is uncertain. Nothing else can have been acknowledged | Such work is two trips old and the query's timestamp one, so a sequencer's row rarely needs a later timestamp |
| A reply has the interval in which it is valid, and starts later if it must | Only the timelines whose intervals end too early are read again, and without a second confirmation |
| If the query also asks a stream's sequencer, another hot timeline waits only until the stream has passed the timestamp | It need not wait for the slowest prepared branch |

The last three were measured only together. A query of the hot catalog at 900 purchases/s takes 8 trips at the median and 13 at
p99, as purchases do at p99 (`costs.rs`).

p99 of queries in ms, from `contention --seed 1 --count 9 --no-burst` and `--shape counter-reset`. "Before" is a build from shortly
before the streams were finished, so it differs in more than queries.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | counter-reset |
|---|---|---|---|---|---|---|---|---|---|---|
| Queries before | 200 | 464 | 198 | 581 | 298 | 431 | 132 | 794 | 333 | 204 |
| Queries after | 101 | 238 | 112 | 364 | 108 | 231 | 51 | 577 | 91 | 159 |
| Calls in that run | 100 | 3,046 | 154 | overload | 140 | 2,069 | 102 | overload | 110 | 141 |
| Queries, once calls had no fetch round and [one follower went first](../replication/one-follower-first.md) | 102 | 181 | 138 | 369 | 97 | 152 | 61 | 227 | 96 | 157 |
| Calls in that run | 108 | 1,587 | 114 | 254 | 86 | 764 | 70 | overload | 88 | 91 |

So a query's p99 is still above a call's in half of these shapes. The likely cause, which was not tested: a call gets its
receipts straight from the mirrors, while a query waits for the mirrors' answer to pass the hot leader's backlog, and returns
through a relay. Starting at an older timestamp, or not relaying the reply, would be next.

## What a fence needs

| Danger | Remedy |
|---|---|
| A voter restarts and forgets it | Each node logs one ceiling 500 ms above its fences. That is at most 4 records a second, and only the first query after a pause waits for the sync |
| After two membership changes, a majority has nobody who accepted it | The leader logs its fence before each change |
| The survivor of two voters elects itself | Nothing is confirmed while a change to two voters is pending |
| The entry also made the rows durable, and exposed a false abort | A reply still waits for the entry of any uncommitted change of its rows, and of any abort. It expedites that entry, and adds none. A streamed commit needed no wait, because its batch is chosen, until [the order of turns](../../bugs/queries/query-skips-earlier-turn.md) required one |

Rejected without building them: a lease depends on clocks. A ceiling in each timeline's log costs an entry per query on idle
timelines, which are most. A follower that confirms directly to the executor saves a trip, but its frame leaves the copyset, so it shares no packet.

## Mistakes and gaps

The first version took the stream's position from the commit state machine. One message can release a chain of commits, and the
position was then ahead of the rows, so a query that was woken in between saw half a transaction. Seed 1639 found it. The position now moves when a commit is applied to the rows.

Removing the follower's fence, or the wait for uncommitted changes, fails a scenario each, but a few minutes of random seeds
caught neither. Nor did they catch ignoring the sequencer's horizon, which has only a unit test. No test fails without the wait for an abort's entry.
