# `vatline test` and `vatline dev`

## Time in tests

Tests must skip weeks. Nodes tick every 250 ms, so advancing both clocks through one week would take 2.4 million ticks on
each node. A single step of the wall clock is cheap, but every handler would then see the end time in `Date.now()`, and a
timer that a handler sets would be late.

So the clocks are separate. The wall clock stands still, and `advanceTime` sets it to each timer's due time in turn,
which the node reports. The monotonic clock runs only until that timer has fired, at most the 60 s after which a node
checks its wall clock. Safety does not depend on clocks, so the nodes need no test mode.

In a debug build on a shared machine, the 15 tests of the examples, the template and the API's fixture took 17 to 80 ms
each, including cluster start and deploy. Advancing a year over three timers took 45 ms. Real node processes were not
tried: they cannot skip time.

The runner has its own driver of about 200 lines instead of the simulator's, whose random latencies, faults and test
engine do not belong in the product's binary.

## Re-execution in `dev`

Running a method on a scratch copy of the transaction would need a second implementation of `Turn`. Instead the engine
reports one in five completed executions as over budget, and the transaction layer discards and repeats it as it does in
production. The sandbox has no I/O and no module state, so the repeat can only show in the console. Its value is that
developers see early that output can appear twice.

From the start of the process to the first deploy took 88 ms (one run, debug build), and a redeploy 19 ms.
