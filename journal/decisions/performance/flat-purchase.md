# What a flat purchase can save

## Problem

The plan was to bring a purchase to a third of its CPU time: execute once, encode each footprint once, and send, log, validate and apply those bytes, with flat tables per shard.
Its gain of 12% was an estimate.

## Measurement

`perf record --call-graph dwarf` on 4 nodes, `--peer-mix --scale 0.1 --rate 30000`, without LTO, before the [shortcuts](executor-shortcuts.md). Shares are of the protocol threads, with callees.

| Work | Share |
|---|---|
| Outside the transaction layer: replication, sockets, TLS | 36% |
| The engine | 19% |
| Applying footprints: rows, history, the record and their log writes | 8% |
| Prefetches of cache lines | 2.5% |
| Prepares, with their checks, locks and rows | 2.9% |
| Decoding all messages of this layer | 1.5% |
| **Encoding and decoding footprints, for the wire and the log** | **About 1.2%** |
| Digests | 0.6% |

No function of the executor or of a participant has 1% by itself. Callgrind agrees: a purchase in the simulator takes 585,000 instructions in `Transactions::run` alone. The serialization
of footprints takes 12,400 and their deserialization 9,200.

## Decision

**Footprints keep their type and their encoding.** Using one buffer throughout could save about 1%. It would rewrite validation, locks, streams and the record, and need a second decoder for
every stored vote. What a purchase costs is its log entries, two awaited and one deferred for each participant, each of which three replicas handle.

Fewer entries were considered, and none is safe or scales:

| Idea | Why not |
|---|---|
| The root logs its vote together with its acceptance | Others would accept `Commit` before that vote is durable, and the directory with one of them could commit without the root's writes |
| The root's vote implies its acceptance | The directory and the root could then commit without the other votes |
| Ballot 0 uses the directory and the root | That is a quorum, and has 2 acceptances instead of 3.5. But every purchase of the cluster would pass through one leader |

These smaller changes were made. Each is below the noise of these machines, so only counts are given.

| Change | Saves |
|---|---|
| A method [fetches first](executor-shortcuts.md#fetch-plans) | One execution, 123,000 instructions |
| The leaders of the root's node vote in the step of the execution | Two digests of 2,000 instructions for each row that is read there, one check and one message |
| Prepared and closed attempts are sorted queues; participants are inline; rows are encoded in one buffer | With the first change, a purchase allocates 385 times, where the bound was 470 |
| An empty queue is not prefetched, and the lists of `prefetch_rows` are filled in place | 5,600 instructions for a one-timeline call at 10,000/s in the simulator, mostly copies of empty lists |

## What stands in the way

A purchase has not fallen to a third, nor a one-timeline call to half. The executor and the participants together are under a quarter of the protocol threads, in hundreds of functions. A large further gain needs
fewer entries for each purchase, as with a local mirror that narrows promise 5, or cheaper entries, as with shared Raft groups.
