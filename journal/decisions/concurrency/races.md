# Races within one call

This describes release 0.3.0. [conflict-serializability.md](conflict-serializability.md) has the design that replaced it.

## Problem

Calls through references [run in sequence](call-order.md), but direct calls and callbacks alternate at each `await`. On three
nodes, `Promise.all([this.buy(), this.buy()])` charged twice for one exclusive license. Two callbacks that each found or
created the account "ada", and paid it 700 and 300, left 300. Neither gave an error.

The first answer was a caveat in the manual, because each detector aborts some correct program:
`if (!this.isVerified) { await check(); this.isVerified = true }` has exactly the accesses of the double sale. That weighed a
loud, repeatable abort the same as a silent wrong payment.

## Options

Only the last was built. The others were compared by counterexample.

| Option | Verdict |
|---|---|
| Run each async function to its end where it is called | Gives the expected value, also for local variables. But it silently changes JavaScript's order, on which libraries rely, and 40 callbacks that each look up a payee take 40 fetch rounds |
| Keep JavaScript's order, but deliver the earliest function's results first | The checks before the first `await` still run together, so it still sells twice, and it also costs the fetch rounds |
| Detect a race, and start again in sequence | One program would have two meanings, chosen by its data |
| Abort on a cycle in the graph of conflicts | Aborts two callbacks that each deposit into the same two accounts, or that each add to `this.paid` twice |
| Detect per field | Aborts callbacks that sell different elements of `this.items`, and misses a write through a variable that holds one |
| **Compare each access with the serial order, per property, and let atomic updates change places** | Chosen |

The serial order is that of awaiting each function where it is called. It is fixed by the tree of calls, so no joins or
promises need tracking, and each location keeps little more than its last read and write in that order
(`script/src/execution/races`). Two patches to QuickJS say which function is running, and report accesses of the objects in
fields. A call whose next opcode is `await` starts no concurrent function, so sequential helpers record nothing.

The first version let all updates change places. That still sold twice if `buy` changed a status to "pending" in the code that
checked it, and read it again when it set "sold". So a function that replaces a value twice must not be overtaken. Computed numbers are
exempt, because they accumulate.

At first every number was exempt, so the same sale with a numeric enum committed twice, as it does in Node.js.

| How to tell a state from a sum | Verdict |
|---|---|
| By the values | A second buyer's 1 to 1 and 2 to 2 look like a payee that adds 0 twice. Not built |
| By the field's declared type | Misses nested values and plain literals. Not built |
| Let the interpreter record each addition | Every program pays. Not built |
| **Read the writer's bytecode, only while a detector records** | Follows local variables, setters and the last argument of a call. A sum that a helper returns counts as a replacement, which errs toward an abort |

A migration is exempt from its caller's check. Otherwise the callback that happens to reach an outdated object first would race
with the others, but only after a deploy.

## What it still aborts or misses

- It aborts harmless races: the `isVerified` above, or `if (n > this.max) this.max = n` in functions that end out of order.
- Updates that do not commute, such as `push`, keep the order in which they run. A state that advances by `++` counts as a sum.
- Local variables are not watched, because a worker pool or a library races on them on purpose. The compiler refuses only
  `total += await ...` in a `map` callback. A check and a later write of a shared variable give the result of Node.js, and a
  harmless cache has the same form.
- If a caller writes a field after making a call that calls back and also writes it, the caller's write is first.

## Reads that overtake a call

`const promise = peer.callBack(getRef(this)); const seen = this.isSold; await promise` saw false. Node.js sees true, because there
the callee starts at once. The detector already placed a call where it was made, but ran only when there were strands.

| Option | Verdict |
|---|---|
| Start each call at once | No later calls are queued, so 40 payees lose their shared fetches. Not built |
| Start again with recording when a call re-enters | Needs a savepoint in every turn. Not built |
| **Record the caller's object once it uses a field while a call is queued, or assigns a call's promise to a variable** | Chosen. Furlong does neither: with the check of enums and of lookups of constants, a purchase takes 0.09% more instructions |

It misses a read through a variable that already holds a field's object, if the promise is not assigned to a variable, as in
`Promise.all([peer.callBack(self), other.pay(items.length)])`.

The model test had such a read in its own programs, which now read their targets first. It then found that the undoing of a
tried call was reported as a write of everything that it restores.

## Cost

Instructions per call under callgrind, without LTO, for this change alone. The first three are `measure_turns WORKLOAD 6 1000`
([method](../runtime/script-engine.md)); the others are the engine on an in-memory turn, with 40 payees.

| Workload | Before | After | Change |
|---|---|---|---|
| Single | 20,686 | 20,735 | 0.2% |
| Purchase | 343,677 | 345,008 | 0.4% |
| Hot purchase | 418,486 | 420,522 | 0.5% |
| `await this.pay(payee)` in a loop | 1,157,456 | 1,179,449 | 1.9% |
| `Promise.all(payees.map((payee) => this.pay(payee)))` | 1,464,671 | 1,671,387 | 14% |
| Concurrent callbacks that each also `find` an element of a field's 40 | 2,170,038 | 3,672,273 | 69% |

## Evidence

`script/tests/engine/races.rs` runs 30 racing and 13 correct functions in 24 schedules each. It found two writes that were not
reported because they changed nothing: `clear` of an empty `Map`, and a second `revoke`. `model/strands.rs` generates trees
of functions over eight kinds of location. Of 6,000, all 1,248 that cannot race gave the sequential result, as did 610 others;
4,142 aborted, and none gave another result. Deleting each of the detector's four comparisons failed a test in three cases, and the
fourth got a test.

The engine's tests missed two faults of the patch. AddressSanitizer found that the look at the next opcode read past a final tail
call. And `vatline test` crashed, because its runner is a second runtime that had no hook.
