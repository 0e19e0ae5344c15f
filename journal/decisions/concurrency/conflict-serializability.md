# Concurrent functions run once, or abort on a cycle

This replaces the detector of [races.md](races.md), with its replays and labels. Release 0.3.0 has that design.

## Problem

Release 0.3.0 promised that concurrent async functions take effect in call order. Where they did not, it executed the transaction
again under other schedules, and committed a serial execution if that seemed equivalent to JavaScript's. Equivalence of two
executions of arbitrary code cannot be decided, so each fix exchanged a wrong commit for a wrong abort. An exemption for sums led to replay.
Replay changed the values of local variables, which led to tracing them, and then to labels on values.

The mechanism has 19 bug entries in this journal: 3, 6 and 10 in the three thirds of the project's history. `races/` had grown from 564 to 2,651 lines, beside 1,047
lines of patches. Two wrong commits were still open: one program gave 5006 where Node.js gives 9006.

## Options

A model of the scheduler on Node.js ran the 60 methods of 27 reproduction scripts.

| Option | Methods that fail | Commits that differ from Node.js | Verdict |
|---|---|---|---|
| No detector | 0 | 0 | Sells one license 2 to 5 times |
| Abort unless all conflicts are in call order | 53 | 0 | Aborts a sum as soon as one job awaits an approval |
| **Abort on a cycle of conflicts** | 18 | 0 | Chosen |
| Run each function to its end | 3 | 46 | Changes local variables and libraries silently, overflows the stack in `p-map`, and takes 41 fetch rounds instead of 2 for 40 payees |

The chosen check reads no values and no bytecode, and never changes a result. So its mistakes can only be aborts of programs that interleave.
Five of the 18 are harmless, such as two additions around an `await`. They get no exemption: the error names the remedies.

## Design

`crates/script/src/execution/races/conflicts.rs` states the rule. These points were decided while building it.

| Question | First idea, and what was wrong with it | Decision |
|---|---|---|
| Which edges to store | Only those from the previous access of a location. That finds every cycle, but not every edge against call order: after a write by call 3 and one by call 1, a write by callback 2 looks fine | Keep each location's accesses, and group them by strand when the frame ends. A junction vertex stands for the edges between n readers and m adders. A test compares this with all pairs on 20,000 random histories |
| Is an awaited call a strand? | No. The random test then committed a result of no serial order: in `const p = job1(); await job0(); await p`, the calls that `job0` started were siblings of `job1`, which ran between them and the rest of `job0` | It is a strand that keeps call order, whenever another strand is running. That only adds aborts |
| When is a map's `set` visible? | Always at once. That aborted `const old = map.get(k); map.delete(k); await old`, which has no concurrent function, and failed three existing tests | At once, unless its own strand has an operation queued. Then it is an operation behind that one. Either way the access is recorded when it takes effect |
| Do writes of different keys conflict? | Treating each as a write of the whole object aborts `this.prices[id]` on both sides of an `await`. Treating none so commits a `Set` in an order that no serial execution has | Only insertions conflict. A `PersistentMap` is sorted, so its insertions do not |
| Which code is a package's? | A search of the file name at each async call | The id of the package in the compiled function, from the modules of the bundle, so that stored bundles get it too |

## Evidence

`tests/engine/model/strands.rs` generates three jobs over 17 kinds of location, some with nested jobs. It runs them under 8 joins, including the real `p-map` and
`p-limit`, and compares each commit with all serial orders.

| 1,500 programs each | Aborts under the 5 joins of async calls | Under `then`, an awaited job, and generators |
|---|---|---|
| Random reads and writes of 1 to 3 locations | 346 to 432 | 737 to 822 |
| One update per job, of one location | 0 | 857 to 1,023 |
| Separate locations | 0 | 0 |

Every commit of these 36,000 executions equals some order of whole jobs. `tests/engine/execution_order.rs` compares results and messages with Node.js, and runs 20,000 jobs through each pool.

## Limits

- Two calls that only their caller's local variables connect are two units. Those that a promise connects [can be one job](../../bugs/concurrency/split-job-oversells.md).
- Additions to a bounded `Counter` abort only with [a proof](../../bugs/concurrency/additions-rely-on-interleaving.md) that each order violates a bound.
- The writes of a failed `tryCall` still count as writes.
