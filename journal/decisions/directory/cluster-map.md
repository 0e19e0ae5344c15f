# The cluster map

## Problem

Every node needs the nodes of every timeline, at 1,000 nodes and 120,000 timelines, and must keep working and restart
while the directory is down. The directory's leader is an ordinary one-core node, where a frame costs about 100 µs, so it
cannot talk to everybody regularly.

## Decisions

- **Versioned records, no change log.** The map is pages of 128 timelines and of 64 members, the copysets and the deploy.
  Each record carries the version of its last change, so any node can compute a delta from any version. A change log was
  the first idea; it needs truncation, and a snapshot path for nodes that fall behind it. Here a delta from version 0 is
  the snapshot. The same bytes are a directory row, a message and the stored cache.
- **Pages, not formulas.** Ranges of timelines with a placement formula would be smaller, but repairs turn them into a
  list of exceptions. With shared assignments a timeline costs 8 bytes of memory per node. This was not built.
- **A tree for news, gossip for repair.** Announcing each version to all 6 peers costs 6 frames per node; the tree costs 1.
  Versions are at least 50 µs per node apart, so a burst costs a node of 1,000 at most 20 versions per second.
- **Status asks every node,** and each lists the replicas that work. Listing only the broken ones is shorter, but then a
  node with a stale map or an empty disk would count as healthy for timelines that it has never heard of.

## Measured

`cargo test --release -p vatline-directory -- --ignored --nocapture`: 1,000 simulated nodes with the production
replication code and a delay of 1 ms. Only the directory's messages are counted.

| Phase | Simulated time | Messages | At the busiest node |
|---|---|---|---|
| One node creates 120,000 vats | 6.0 s | 361,407 | 118,241, at the creator |
| One `status` | 3 ms | 1,998 | 999 |
| Idle | 10 s | 10,000 | 23 |
| A node dies and is rebuilt, with `repair_delay` at 60 s | 65 s | 68,475 | 252 |

## What went wrong

- **A founder with an empty disk derives version 1 again,** and would create the founding timelines. Replication asks the
  other founders first, which protects nothing if their disks were replaced too, or if the cluster grew from one node. Now
  a node creates no replica until it has compared maps with another node, and it records added members outside its data
  directory. Reasoning found this, not a test: the first 29 tests passed without the comparison.
- **A resent deploy was a new deploy.** The receiving node chose the nonce, so a client that tried another node created
  another version, which slowed all nodes further. With 600 processes on one machine, one command raised the version by
  up to 22. The client now chooses the id.
