# Live queries

## Problem

A live page needed a gateway that followed the record with the operator's credential. It saw only the target's vat, and ran the query once for each viewer.

## Transport: held requests, not pushed frames

The first plan was a subscription that the node pushes frames to. Reading the code that it would touch ended that plan before it was built. Forwarding through a
relay, the shards' dispatch, the limits on unread output and both clients all assume one response for each request. The node also never learns that a
connection has closed, and a pushed stream needs its own flow control and its own check of rotated keys.

So a watch is a query with the digest of the result that the client has, and the leader holds it until the result differs. A slow reader sends no request and costs
nothing. The token is checked again for each value. The price is one request for each value, and up to 30 s of state after a cancellation.

## Never older than the last

| Option | Outcome |
|---|---|
| Compare snapshot timestamps in the client | Rejected on paper: timestamps do not follow real time under clock skew (see `read_order.rs`) |
| Cache the result with a version, and answer a lagging client from the cache | Needs an identity for each subscription across failovers, and memory for results |
| Answer every request from an execution that began after it arrived | Chosen. The promise of queries gives the order, on any node, and only a digest is stored |

With the third, a request that arrives during an execution cannot simply be held because its digest equals the previous one. The value can go from X to Y and back: the
client has the second X from another leader, and the running execution returns Y. Such a request waits for the end of that execution. The Rust client has the same case when a
watch joins a feed, which is why an overtaken held request only signals a change.

## Invalidation

Registering at each fetch would have touched the path of all queries, and fetches include prefetched rows. Instead the reads of the final execution are registered afterwards,
and the leader checks its row history for changes since the snapshot. Validating by content was the alternative. It would survive a failover without an execution, but it
reads every row again in one step.

A report can be lost, and so can the leader that should send it. Polling each timeline costs as much as there are vats. So each pair of nodes has one session, renewed every
250 ms, whose answer repeats the unacknowledged reports.

The index is by cell, not by row. Otherwise 10,000 facets that read only the header of a hot object would each be examined for each sale.

## The browser

WebSockets would allow adding a watch without a new request, but an upgraded connection leaves the listener's accounting and its graceful shutdown. One request with
all watches is stateless, passes proxies, and needs only `fetch`.

Numbered ids cost a vat no row for each call, but a gateway treats any numbered id as possibly sent before, and so would repeat a call with a forged token until its timeout. `is_first_copy`
lets the owner of the id say otherwise. HTTP also gives `null` for `undefined`, which a typed client cannot accept, hence `?undefined=tagged`.

## Measurements

`bench furlong --scale 0.05 --rate 2000 --duration 8`, alternately without and with 10,000 watchers of the hot catalog and 100,000 of rights, through 9 Rust clients. Three nodes, the generator and
all watchers shared 4 cores of a machine with a load average near 90, so these are only indications.

| p99 in ms | Without | With |
|---|---|---|
| Purchase | 40; 52 | 114; 116 |
| From a sale to the hot catalog's update | | 43; 69 |
| From a sale to its right's update | | 37; 37 |

The purchases miss the goal of 1.2 times. This setup cannot separate the nodes' work from that of 110,000 watcher tasks on the same cores.

A second setup does: an optimized build of 47dcc6f5, 9 nodes on 3 cores, and the generator with its watchers on a fourth. It used `--scale 0.05 --rate 1000 --duration 10`, at load averages that rose from 51 to 68.

| | Without | With |
|---|---|---|
| Purchase p99 in ms, of about 780 | 40; 56; 69 | 40; 71; 106 |
| Hot catalog's update, p99 in ms | | 38; 47; 52 |
| A right's update, p99 in ms | | 15; 21; 23 |
| Cores used by the nodes | 1.04; 0.99; 0.89 | 1.11; 1.03; 0.90 |
| Cores used by the generator | 0.10; 0.11; 0.10 | 0.51; 0.46; 0.44 |
| The generator's own delay, p99 in ms | 8; 6; 9 | 13; 18; 16 |

Updates meet the goal of 100 ms. The purchases' ratios are 0.98, 1.28 and 1.54, so two of three pairs miss 1.2. The watchers cost the nodes at most 7% more CPU, and they delay the generator, whose wait counts as latency.
The runs without watchers also differ by 1.7 times. A verdict needs an idle machine, and the watchers in a process of their own.

## A mistake

Removing stacks widened a branch of `send_response` that had been only for clients of protocol 1. That branch also turned the refusal of a replaced token into a timeout, and
for a few minutes did so for all clients. Two existing tests showed it, and the change was merged before their cause was known.
