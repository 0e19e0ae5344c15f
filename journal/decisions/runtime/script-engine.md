# The script engine: bindings, fields and scheduling

Figures are from a shared 32-core AMD EPYC. Its load varied, and the same binary took 20 to 37 µs per purchase, so changes
were compared by instruction count (callgrind). Before "CPU per turn" they come from `cargo run --release -p vatline-script
--example measure_engine`, and include its in-memory turn, which was about 20% of a purchase in `perf`.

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

**Operations run in strict order.** (Calls have since stopped interleaving: [call-order.md](../concurrency/call-order.md).)
The obvious scheduler runs whichever call has its row and parks the others. Then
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

## CPU per turn

The engine with its workspace was 22% of the protocol thread. `--example measure_turns` runs Furlong through the engines
and transaction layers of three nodes on one thread, in virtual time, so its instruction counts repeat. They are taken
with `valgrind --tool=callgrind --toggle-collect='*measure_calls*'` and 6 rights per vat. A purchase includes its
incomplete pass and the work of all participants; a hot one also its second execution.

**Roofline.** The probe in the design took 2.6 µs to decode, call and encode one turn. With a warm cache a single call
was already below that, at 1.5 µs. A purchase is five or six calls, so about 15 µs, and took 27.

| Instructions per call: total (engine with its workspace) | Single | Purchase | Hot purchase |
|---|---|---|---|
| Start | 19,135 (7,763) | 397,191 (236,091) | 619,548 (423,896) |
| 1. Workspace rows in an appended table, one search per cell, versions in one pass | 17,540 (6,988) | 370,352 (221,298) | 569,330 (397,216) |
| 2. Inline outcome runs and turn records; native calls borrow their arguments | 17,053 (6,936) | 365,863 (217,267) | 560,888 (389,689) |
| 3. No promises for awaited calls ([blocking-variants.md](blocking-variants.md)) | 17,157 (7,040) | 285,156 (136,600) | 419,359 (248,179) |
| 4. `Row`: a fast path for one-byte lengths, and no `SmallVec` in `with_changes` | 16,609 (6,767) | 279,801 (133,651) | 410,769 (242,732) |
| 5. One allocation for touched fields, fewer copies in the flush, a reverse search of the table | 16,589 (6,798) | 278,846 (132,635) | 408,691 (240,679) |
| Tried on row 1: QuickJS with `-fno-semantic-interposition` | 17,442 (6,906) | 355,362 (206,434) | 542,844 (370,888) |
| The same with higher inlining limits of GCC | 17,347 (6,819) | 344,729 (195,861) | 524,261 (352,399) |

Row 5 gained next to nothing, and only its first part was kept. Row 4 and the compiler flags are not part of the
measurements below.

| Time in µs, load average 40 to 80 | Start | After row 3 |
|---|---|---|
| Engine, single: best, median and worst of 15 alternating runs | 1.48, 1.57, 2.15 | 1.33, 1.38, 1.97 |
| Engine, purchase | 27, 40, 49 | 21, 31, 54 |
| Engine, hot purchase | 50, 83, 95 | 35, 55, 72 |
| Protocol threads per transaction, `bench furlong --peer-mix --scale 0.1 --rate 20000`, three alternating runs | 49.3, 49.5, 53.8 | 47.3, 45.9, 49.1 |
| The same, `bench hot-object --rate 6000 --vats 300` | 148, 154, 139 | 140, 142, 162 |

The cluster had 3 nodes on 3 cores that other programs also used. Furlong gained 4 to 9%. The gain of `hot-object` is
within the noise, and its highest rate was not measured.

**Wrong guesses.** I expected the workspace's B-trees to matter in a node as they do in instructions. In its profile the
share of QuickJS fell from 10.8% of user time to 7.3%, but that of `cells` and all B-trees stayed at about 12%. Guards,
atoms and the decoding of fields were candidates, and need no work: guards are 1% of a purchase's executions, and
fields were already decoded on first use.

**What remains.** No function of the engine but the interpreter has 1% of a node's user time. Each host object costs two
allocations in QuickJS, and reusing one needs its private reference count.

## Review of the C interface

Each `unsafe` block in `src/quickjs` was compared with the source of QuickJS 0.18.0, mainly for ownership on success and
on failure. No use after free or double free was found. These were corrected:

| Finding | Correction |
|---|---|
| QuickJS calls `set_property` also for an object that only inherits from a host object. The receiver was ignored, so `Object.create(this).x = 1` changed the stored field. | The assignment goes to the receiver, with a test |
| `Rc::from_raw` got a pointer from `Rc::as_ptr`, which its contract does not allow | It comes from `Rc::into_raw` |
| With limits of `usize::MAX`, adding the block header to a size could wrap | The allocator has a limit of its own |
| The search for the interrupt counter reads the context's usable size, which in an arena would include uninitialized padding | An assertion that the context is too large for an arena |

`Object.defineProperty(this, ...)` still ignores `writable`, `enumerable` and `configurable`: a field has all three.
