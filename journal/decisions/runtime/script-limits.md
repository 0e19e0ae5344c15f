# Stopping runaway code

## Problem

Turns run on the protocol thread, so no code may hold it for more than a few tens of milliseconds. QuickJS calls its
interrupt handler every 10,000 calls and jumps, a promise executor swallows the interrupt, and many built-ins never
poll. `crates/script/examples/runaway*.ts` has 46 methods that exploit this. `measure_engine runaway` times them in the
inline lane, and the limit tests run them in both lanes.

## Options

| Poll interval | Loop that compares long strings | Deep recursion inside `try` | Instructions per purchase |
|---|---|---|---|
| 10,000, QuickJS's own | 1,550 ms | Overflows between two polls, and the application catches it | 203,602 |
| 32 (chosen) | 9 ms | Interrupted | 203,839 |

A caught overflow is a wrong answer, because the two lanes have different stacks.

QuickJS has no setter for the interval. Patching it means carrying a copy of its source. A watchdog thread costs a
wake-up per turn, and would still need the counter. Instead the engine finds the counter when it creates a context, as
the one word that decreases by 1 per call, and rewrites it in the handler. The release is pinned, and an assertion fails
if no single word matches.

Holding the counter at 0 after an interrupt also ends code that swallows it, and ends the jobs of a failed turn at their
first call. I had expected to replace the runtime after each such turn, at 6 to 9 ms.

## What polling does not cover

| Hazard | Measure |
|---|---|
| A built-in that allocates as it goes | The allocator checks the clock |
| One linear pass over a large string or buffer | 512 KiB per allocation in the inline lane |
| Loops over a sparse array's length, quadratic string search, backreferences, normalization | Wrappers in `js/builtins.js` announce the step count first |
| `sort` without a comparator | An equivalent comparator in JavaScript, whose calls poll |
| `bigint` operators, which cannot be wrapped | They allocate the result first, so the limit per allocation drops to 20 KiB if the source mentions `bigint` or one is decoded |

With these, the slowest method held the inline lane for 19 ms (printing a 60,000-bit integer), and the next for 17 and
14 ms. The list is a result of reading and testing, not a proof.

After an interrupt, small allocations still succeed for 256 KiB, so that QuickJS unwinds on its ordinary paths instead
of its out-of-memory paths.

The search for the counter and the wrappers were later replaced by a patch that polls inside QuickJS, because the
wrappers changed results. See [engine-conformance.md](engine-conformance.md).

## The clock

The thread's CPU clock is a system call, so it is first read after 1 ms of elapsed time, and again only when the elapsed
time could have used up the budget. Being descheduled therefore costs at most 1 ms of it.

The background limit was a flat 10 s, because an audit of 200,000 accounts takes up to 3 s. That let one endless loop
occupy the background thread for 10 s. It is now 3 s plus 100 µs per loaded object, up to 20 s.

## Leaks between executions

A test walks everything that application code can reach and lists what is not frozen. It found one leak: the shared
function behind `ref.method` accepted properties.

## Unwinding

QuickJS calls `abort()` if rejecting an async function's promise throws anything but the interrupt's own error. That
happens if the error cannot be allocated, so each poll after an interrupt grants the 256 KiB again. I found this by
reading the source; no test had reached it. A test now sweeps the heap, allocation and stack limits over one workload,
and accepts only the right result or `OverBudget`.
