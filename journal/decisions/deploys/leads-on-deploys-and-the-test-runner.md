# Two leads that are no bugs

A model checked both on real processes.

## A second deploy records another `create_root`

It does: two deploys leave two turns of that kind. Only the first has the change `create`; the second has no changes, and the root is the same object.

Each deploy ends with a call that creates the root unless it exists. That call completes a first deploy that was interrupted, and returns the root's current reference. Like any
call that changes nothing, it is a turn, and hiding it would leave a gap in the indexes. The manual did not say so, and now does.

## `vatline test` may differ from a cluster

One application got the same 83 calls and queries under `vatline test` and over HTTP on three nodes. They covered fields, counters, collections, facets, new vats, destroyed objects, `tryCall`,
argument guards, a race, missing `await`s, the sandbox, and the limits on CPU time, stack, memory, values, keys, writes, commit cost and nesting. Each result and error code was the same.
The delivery of messages and timers, faults and overload were not compared. [Three](../../bugs/tools/test-runner-verdicts.md) [other](../../bugs/tools/test-runner-handover.md)
[entries](../../bugs/tools/test-runner-repeats-execution.md) have differences that testers found.
