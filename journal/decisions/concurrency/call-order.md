# Calls run one after another

## Problem

The scheduler had one queue for a whole transaction, so calls under `Promise.all` took turns at each `await`. With
`credit(n)` as a `get` and a `set` of one map key, `Promise.all([r.credit(700), r.credit(300)])` committed 300. A `buy`
that checks `isSold`, awaits a payment and sets the flag sold an exclusive license twice. Each method is right by itself,
and the transaction layer protects it from every other transaction, but not from its own.

Interleaving had one benefit: all 40 payees reached their first missing row together, so they shared each fetch round.

## Options

| Option | Result |
|---|---|
| A lock on each object, re-entrant along the chain of callers | Two branches that visit two objects in opposite orders deadlock, and the order through intermediaries depends on their depth. Not built |
| Interleave, detect an overlap, and start again in sequence | Two schedulers, and the slow one is needed exactly when payees share a ledger. Not built |
| Run each call to its end, and nothing else | Right, but each payee that touches a map adds a fetch round |
| **Run each call to its end. While it lacks a row, execute the queued calls speculatively** | The table below |

A speculation (`script/src/execution/speculation.rs`) is a second runner in the same JavaScript context, behind a savepoint
of the turn. Modules are frozen, so the two share nothing mutable. It copies arguments and changed fields from its parent,
abandons whatever lacks a row, and leaves only hints. A wrong guess costs a round. Its time is added to the CPU limit, and
it stops being used once it has taken half of that limit, because a call can loop forever on state that lacks the effects
of an abandoned one. A test has such a call.

| Fetch rounds for 40 payees that each… | Interleaved | In sequence | With speculation |
|---|---|---|---|
| get and set a key | 2 | 41 | 2 |
| set a key and scan | 2 | 41 | 2 |
| look up another object and credit it | 3 | 81 | 3 |
| set a random key, and have another object do so | 3 | 81 | 3 |
| make three further concurrent calls | 4 | 161 | 3 |
| ask their caller for a key that it has just changed | 2 | 41 | 2 |

`Math.random()` has one stream per object, so that an abandoned call does not shift the keys of the later ones.

The frames now form a stack, so the scheduler is recursive. Parked tasks and suspended frames are gone, and every async
method can use its [blocking variant](../runtime/blocking-variants.md), not only the first.

**What remains.** A chain of `n` dependent lookups is speculated `n` times, as the inline lane repeats it anyway. A scan
that exceeds the page limit may be a wrong guess, so it only turns off the hints of its transaction. It fails the
transaction when the execution itself asks for it.

**Within one call** the order is JavaScript's. Serializing `Promise.all([this.buy(), this.buy()])` would change when an
async function starts, which libraries and the comparison with Node.js rely on. The commonest case needs no such change: a
`get` or `has` that is being awaited returns what other callbacks have written meanwhile (`queue.rs`). Both orders of two
concurrent operations are legal, and this one loses no update.

The other cases abort; see [races.md](races.md).

## Cost

The figures are from `measure_turns WORKLOAD 6 1000`, by the method of [script-engine.md](../runtime/script-engine.md).

| Instructions per call: total (engine with its workspace) | Single | Purchase | Hot purchase |
|---|---|---|---|
| 0.1.0 | 16,226 (6,795) | 294,304 (132,956) | 418,574 (240,947) |
| Just before this change | 16,224 | 296,469 | 420,625 |
| With it and the checks of [silent-misuses.md](../runtime/silent-misuses.md) | 16,494 | 300,087 | 426,611 |
| Also with `tryCall`, awaited lookups, and the check for properties of arrays | (7,108) | (139,719) | (252,231) |

Together that adds 1.9, 2.3 and 2.7% to a call. The last row has no totals, because the transaction layer changed meanwhile.

## Evidence

`script/tests/engine/model` generates programs of concurrent, nested, re-entrant and tried calls, collections, counters,
shared objects, facets, messages and deploys. It compares every result and error code with a synchronous interpreter, in all
three fetch modes. 6,000 programs with 127,914 transactions agreed once; CI runs 256. Another 120, without messages and
migrations, gave the model's 3,865 answers over HTTP on three nodes, half of them in the background lane.

Both mismatches that it found were the interpreter's own: it evaluated the targets of sequential calls too early, and counted
a lost write in an object that the transaction destroys. Of six bugs injected into the engine it caught five. It missed
entry copies that a failed `tryCall` does not restore.
