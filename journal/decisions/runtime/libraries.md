# Libraries with module-level state

## Problem

None of 12 popular packages deployed, because the compiler refuses module-level state and they all have some: `Decimal.precision`,
lodash's caches, zod's lazy shapes and its registry on the global object. State must not survive a transaction, since a method
runs on any node and more than once. Freezing cannot protect a variable or a `Map`, and would break these packages anyway.

## Options

The application of `crates/script/tests/libraries` imports seven packages: 1,072 modules, a bundle of 2.5 MB and a heap of 9 MB.
These are median engine times of 1,000 calls, from one run of a development build with an optimized QuickJS on a busy machine.

| Option | `uuid.v4()` | A small `zod` parse and a write |
|---|---|---|
| Load the application again after each execution | 124 to 247 ms | The same |
| Copy the whole heap back | 614 µs | 739 µs |
| Copy back the pages that were written (chosen) | 13 µs | 22 µs |
| A write barrier in QuickJS | Not built: it touches every store, and every application would pay | |

QuickJS keeps all its state in memory from our allocator, so restoring the bytes restores everything, whatever a library does.
Written pages are found by write protection and a `SIGSEGV` handler. Linux's soft-dirty bits would need system calls in each turn.
A page stays writable for 1,024 executions, so a steady workload rarely faults. The first call after a load took 1 to 6 ms.

An application whose modules pass the old check keeps the frozen heap and the ordinary allocator. A Furlong purchase took
315,128 instructions before this change and 315,258 after it, by the [same method](engine-conformance.md#cost) as before.

## What stays refused

A reset would make `let count = 0` in the application deploy and then silently forget its value, so the application's own modules
keep their rules. They may call libraries at the top level, and only constants that involve no library are frozen.

Built-ins stay frozen too, because the engine relies on them. That needed exceptions, which only such applications get: the global
object is extensible for zod, and `bind` can be overridden on a function for lodash.

## Wrong guesses

- That no library reads the clock while it loads. lodash does, and gets `NaN`. The application's own top level still gets an error.
- That a missing global fails loudly. zod and valibot call `new URL` inside `try`, and would reject every URL. So `URL` exists.
- That a heap stays on one thread. Deploys load on another, so the handler's registry is process-wide.
- That speculative calls, which find rows to prefetch, are harmless. In the background lane the execution continues after them,
  and would see their changes to a library. They are off there for these applications.
