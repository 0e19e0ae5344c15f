# A refused allocation crashed the node

**Finder:** the `reports` tester, a model.

**Symptom.** Reading a stored object of 2,500 strings ended two of three nodes with SIGSEGV, and a single node again at each start.
So did `bind` with 2,000 arguments at the end of the inline budget.

**Cause.** After an interrupt, the budget refused every block over 4,160 bytes, so each execution that left the inline lane could run
QuickJS's paths for a failed allocation. `resize_properties` created its error, and with it started a collection, while the shape was
unlinked. `js_function_bind` freed a function whose data it had failed to allocate.

**Fix.**
- Exceeding a limit only interrupts. The heap may then grow by an overdraft of 4 MiB in blocks of any size, and the next poll ends the
  execution. What the refusal used to stop now polls: the decoder of stored values, `JSON.parse`, `join`, loops over properties and bigints.
- Refusal remains for a request beyond the overdraft, such as `new Uint8Array(8 << 20)` inline. Granting 128 MiB there would let one
  linear built-in function hold the protocol thread. So `allocation-failures.patch` fixes both faults too.

The overdraft is fixed at the first interrupt. Renewing it at each poll, as is done for small blocks, would give it to every frame that
swallows the interrupt.

**Tests.** `quickjs/allocation_sweep.rs` is the tester's sweep, with its workloads, as a unit test. It fails large allocations, polls and
limit checks in turn (the first 100 of a workload, then a sample) with a collection due. It ended with SIGSEGV before the patch, and with only the fix of `bind`. It runs in CI,
and in `scripts/test-with-sanitizer.sh`, where it found no further invalid access. It found leaks, among them in `normalize` and `**`,
which the engine bounds by reloading the application. It does not fail small allocations.
`exceeding_a_limit_interrupts_without_refusing_the_allocation` failed before the overdraft.

**Scripts:** `reports/large_dictionary_crashes_nodes` (also `--one-node`), `reports/bind_with_many_arguments_crashes_node`.

**Cost.** An interrupted execution can briefly hold 4 MiB more. Decoding tests one flag per value.
