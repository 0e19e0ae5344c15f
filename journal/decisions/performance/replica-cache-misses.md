# The cache misses of an entry

## Problem

Furlong's peer mix logs one entry per turn, and nearly every step of it is for another of thousands of vats. A dependent cache miss takes 150 to 240 ns on these machines.
In a profile of 0.5.0, replication had 11 of 59 µs of the protocol threads, and annotated code showed most samples at the first load of some per-vat state.

## Decisions

| Change | Reason |
|---|---|
| The row cache has its own hash table | `indexmap` loads a control byte, an index and an entry in sequence, and only the last could be prefetched. Now a lookup loads a bucket and a slot, and a group prefetches both |
| Votes and acceptors are in a short, complete list | Their deletions stayed in the table until a checkpoint, and in a large cache also in its ordered index |
| A replica prefetches only the fields of the steady state | It has 22 cache lines, and a group of 16 replicas requested more than the core kept in flight |
| A leader looks at its own sync when a follower answers | That sync commits nothing alone. It was one of six steps of an entry |
| An urgent write cancels the timer of a deferred batch | The timer loaded the replica and the leader only to find that the batch had left |
| The transaction layer prefetches a group of commits | `handle_commit` was its largest symbol after the executor |
| The history keeps one changed column inline | It kept the old and the new row. Freeing them seconds later missed the cache, and so did the next allocation of that block |

## Measurements

`bench furlong --peer-mix --scale 0.25` on two clusters of 3 nodes, old and new, that ran simultaneously on the same 4 cores of a busy machine, without LTO.
One run each, with `perf record`. Figures are µs per transaction over all replicas.

| Change | Rate | Samples | Before | After |
|---|---|---|---|---|
| The hash table and the list of votes | 20,000/s | All symbols of replication and `indexmap` | 11.1 | 9.9 |
| | | Protocol threads | 59.4 | 57.7 |
| Fewer prefetched lines; the leader's own sync | 12,000/s | `route_message` and `update_role` | 0.95 | 0.31 |
| Prefetched commits | | `handle_commit` with its prefetching | 0.64 | 0.33 |
| One column inline | | `discard_oldest` | 0.36 | 0.08 |
| The last five together | | Protocol threads | 91.5 | 87.9 |

## Rejected

| Option | Why |
|---|---|
| Votes and acceptors bypass the cache entirely (−1.5 ± 1.3% in a prototype) | Recoveries and deploys read them. With a stale cached absence, a rewritten acceptor counts as an insertion, and its deletion may then never reach the store. The complete list needs no other reader to change |
| One row table for all vats of a shard | A write needs the vat's leader anyway, so it saves no load, and dropping a leadership would need a sweep |
| A follower acknowledges only every fourth entry for which nobody waits | At 20 turns per second and vat, the probes of each tick would replace most of the saved acknowledgements |
