# Who owns what in the transaction layer

## Problem

`Transactions` had 112 methods in 20 files, and each could reach every field. `Shared` held the router's state, and its methods too.
Timeouts were multiples of two settings, written where they were used. `Work`, `Site`, `Holder` and batch each meant two things or nothing.

## Decision

| Type | Owns | Borrows |
|---|---|---|
| `Executor` | The transactions of this node's roots | A `Context` for one step |
| `Leader` | The locks and channels of one timeline | `Services` |
| `Sequencers` | Streams | The `Leader` of each, and `Services` |
| `Router` | Hints, probes, relays, outgoing messages and their timers | Nothing of the layer |

`Transactions` only hands each input to its owner. We considered actors that share nothing. The common transaction reads and commits
in its root within one step, so the executor must borrow the leaders anyway.

`Timeouts` computes every wait from the median peer's round trip, with the settings as lower bounds. A sum of both would have
changed every timeout on a fast network for no gain.

## What it broke

The move changed only the order of a node's outputs and the draws of its random numbers, and 3 of the CI's seeds failed. A reshipment
compared the time with its timeout again when its timer fired. Once timeouts could grow, it found itself early, and set no new timer.
A timer's owner now keeps the deadline.
