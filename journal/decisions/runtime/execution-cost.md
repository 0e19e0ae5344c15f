# The cost of an execution

**Question.** The engine took 4.2 µs for a one-timeline call and 103 µs for a purchase in a loaded node, against a roofline of
0.7 and 19 µs. What is the difference made of, and what removes it?

**Finding.** With warm caches, one execution of a purchase is about 115,000 instructions, or 14 µs, and its profile is flat.
The rest of the time in a node is cache misses: the interpreter, its heap and the rows share the caches with replication and
the network. So the changes below shorten the code path and touch fewer lines of memory, and none of them is large.

## Decisions

| Change | Reason |
|---|---|
| QuickJS is compiled with `-fvisibility=hidden` and a larger inlining budget | In position-independent code, GCC inlined none of the exported helpers, such as `JS_FreeValue` and `JS_DupValue`. |
| `block-cache.patch`: a list of free blocks for each small size, emptied by every garbage collection | An execution allocates and frees the same few sizes. The heap limit still counts live bytes only, so it stays deterministic. |
| `host-promises.patch`: a promise that the host resolves has no resolving functions | Every call between objects created two function objects that no script could reach. |
| Rust changes reference counts inline | Each `clone` and `drop` of a value was a call into C. A static assertion in the patch guards the layout. |
| Fields that hold a scalar bypass the general codec | Most reads and writes of fields are of numbers and short strings. |
| The tables of an execution are searched linearly while they are small | Hashing cost more than comparing a few keys. |

## Results

Instructions counted by Callgrind in `examples/measure_turns`, and wall time of three alternating runs.

| | Before | After |
|---|---|---|
| One-timeline call, instructions | 8,652 | 7,667 |
| One-timeline call, µs | 2.36, 2.39, 2.16 | 2.07, 2.23, 2.09 |
| Purchase of a hot item (two executions), instructions | 275,316 | 242,810 |
| Its part at the sequencer, instructions | 167,000 | 153,000 |

## Rejected

- **A second, native tier for simple methods**, or replay of recorded traces. It would reach the roofline for the benchmark's
  methods, but every rule of the language and every limit would have two implementations that must agree on all replicas.
- **Pooling host objects between executions.** A script could observe their identity.
- **Skipping the job queue for an `await` of a resolved call.** It changes the order of strands, which is visible.
- **Remapping the program's text to huge pages.** Measured with a preloaded library, in CPU µs per transaction: 70.4 against
  69.1, and 75.1 against 76.3. No gain.

## Open

The profile-guided build covers only Rust. QuickJS is compiled by the C compiler, which would need a profile of its own.
