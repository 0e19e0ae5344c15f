# Freed results of 15 MB keep a node above its memory budget

**Found** when `unread_responses_are_dropped` failed once in three runs of the suite, with a peak of 538 MiB against a budget of 512. The first guess was the new reuse of buffers. It was wrong: 0.5.0 has the fault too.

**Cause.** The live heap peaked at 390 MiB, and the resident size stayed 100 to 130 above it, of which 36 are the binary. A shard allocates each result, and an HTTP thread frees it. The heap's thread purges
only what mimalloc already counts as free, and only every 20 ms.

**Fix.** A block above 8 MiB has a mapping of its own, where the threshold was 16. Its cost for such blocks was not timed.

| 40 unread results, four nodes at a time | Peak MiB | Runs above 512 |
|---|---|---|
| 0.5.0 | 470 to 527 | 2 of 12 |
| Before the fix | 460 to 543 | 4 of 12 |
| After it | 397 to 453 | 0 of 24 |
