# A lost zone is repaired as one event

## Problem

After the loss of a failure domain, nothing was rebuilt for 495 s on 9 nodes. The planner gave the replicas of one dead node to the domain's other lost nodes,
because that kept three domains. A drain of such a node still waited after 120 s.

## Design

| Rule | Reason | In `crates/directory/src` |
|---|---|---|
| The map lists the unreachable nodes, and plans avoid them | A lost node must receive no replicas before it is dead | `leader/health.rs`, `planning/` |
| A mass failure in one domain ends with all its nodes dead together, after 4 times `repair_delay`: 3 minutes | It is often a partition or a restart that ends by itself, and the repair copies a third of all data | `leader/health.rs` |
| The nodes of a domain become active together when it returns | The first would otherwise get a replica of every vat | `leader/activation.rs` |
| `node drain --domain` makes one plan | No node of the domain receives the replicas of another | `leader/drains.rs` |

## The limit on bytes

There is one: the sender of a snapshot throttles its rows to `snapshot_bytes_per_second` for each shard. The directory bounds only the number of concurrent moves.
A second limit in the directory was rejected by reasoning. The map has no sizes of vats, and the throttle already charges a tiny vat almost nothing.

## Checks

`directory/tests/cluster/zones.rs` checks the repair within 5 minutes, and that each node is within 20% of the mean replica count after the zone returns.
On real processes, the drain that had waited for over 120 s took 2 s, in one run of a debug build.

**The purchase p99 during a repair has not been measured.** Its target is twice the former one. The throttle is per sender, so a recipient with several senders can get a multiple of it.
