# The script engine: bindings, fields and scheduling

Figures are from `cargo run --release -p vatline-script --example measure_engine` on a shared 32-core AMD EPYC. Its load
varied, and the same binary took 20 to 37 µs per purchase, so changes were compared by instruction count (callgrind).
All figures include the in-memory turn, which was about 20% of a purchase in `perf`.

## Problem

The engine runs on the protocol thread. The budget was 2 µs for a call on one object and 15 to 20 µs for a purchase with
six nested calls, because a hot leader runs 12,000 of those per second.

## Decisions

**`rquickjs-sys`, not `rquickjs`.** The limits need an allocator that can refuse and access to the interrupt counter
(`script-limits.md`), and fields need exotic objects that carry only an integer. The safe wrapper was not built or
measured. The price is one module with `unsafe`.

**Fields live in Rust, behind an exotic object.** A property access calls the host, which reads the cell at the first
touch. The list of touched fields is then the read set, and the flush compares only those that were assigned or that
hold a mutable value. Accessors on the prototype would miss undeclared fields and break `{ ...this }`. Loading fields
into real properties would need an enumeration at the flush. Neither was built.

**The current object comes from the scheduler.** `send`, `create` and `revoke` must know which object is running, also
after an `await`. No promise passes between objects, and all jobs are drained after each host operation, so the jobs
belong to the frame that the operation started or resumed. This needs no promise hook, no compiler transform and no
`then` per call.

**Operations run in strict order.** The obvious scheduler runs whichever call has its row and parks the others. Then
`Promise.all([a.append(1), b.append(2)])` interleaves differently when `a` is remote, and a repeated execution can ask
for other cells than the first. Here a blocked operation only probes the rest of the queue. A branch whose row is local
reveals its own remote calls one round later than it could; prefetching covers the usual case.

**The header has a hash of the initializer names.** With only a deploy number, an old object must either check every
field with an initializer on each call, which conflicts with all writers, or have its header rewritten after each
deploy, which conflicts with every call. With the hash, a deploy that changes only methods writes nothing.

**A facet id has one bit that says whether the target created it.** Then `revoke(this.license)` is a blind delete, and a
purchase that runs away from its root fetches no facet row.

## Prefetching

| Hints before a wait | Purchase | 40 payees in a loop |
|---|---|---|
| None | 3 rounds | 40 rounds |
| References that the code has decoded | 3 rounds | not run |
| Those, and the references in the rows of loaded objects (chosen) | 1 round | 1 round |

The number of hints per round is twice the number of loaded objects, from 64 to 4,096. It needs no state between
executions, and a single call on an object that holds 10,000 references fetches 64 rows, not all. A loop over 1,000
payees takes 4 rounds, and a sequential audit of 200,000 accounts 53.

## Speed

| Change | `recordPlay` | Purchase | Incomplete pass |
|---|---|---|---|
| First version, instructions | 11,389 | 228,575 | 31,810 |
| Keep the shapes of promises, functions and host objects alive | 11,101 | 217,859 | 31,707 |
| `Key::clone` and `Row::with_changes` copy runs of bytes | 9,098 | 203,839 | 26,814 |
| Tried on the second row, not kept: QuickJS built with `-fno-semantic-interposition` | 10,935 | 203,780 | 30,220 |

The compiler flag can only be set through `CFLAGS` for every C dependency, and gains about 0.1 µs per transaction of
the mix.

Three runs of the last kept version, at a load average of 45: `recordPlay` had medians of 1.6, 1.1 and 1.6 µs; a
purchase 21.8, 30.3 and 20.6 µs; its incomplete first pass 4.3, 4.4 and 2.8 µs. An audit of 200,000 accounts took 1.8 to
2.9 s. Loading a deploy took 6 to 9 ms and 517 KiB of heap.

Wrong guess: QuickJS frees an empty arena at once, so I expected arenas to be rebuilt on each turn. That is 0.6% of a
purchase. The profile is flat. The largest group is promises: creating resolving functions is 11%, and `Promise.all` 8%.
Running a call synchronously when its target is loaded would save some of that, but the order would depend on the cache.
