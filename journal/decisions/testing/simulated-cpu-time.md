# The simulator charges CPU time for executions

**Problem.** Real processes collapse in three ways that no simulator test showed: one-vat calls starve purchases under a lasting overload, slow syncs
starve a hot object, and wide payments lose their rate in a burst. The simulated processor paid only for frames and bytes. So an execution that was
refused or repeated afterwards was free, the engine reported no busy time, and the queue of turns never measured a service rate as it does on a real node.

## Options

| Option | Result |
|---|---|
| Add an execution time to the costs of the small machine | Rejected without a run. Those costs were fitted to 600 machines with execution as a part of each byte's cost, so it would count twice, and it would change the timing of every existing fault test |
| Charge the growth of `executions_total` after each step | Rejected without a run. It needs a node report per step, and the node would still see no busy time |
| **Wrap the inline engine, and add a second set of costs** | Chosen. The node reads the charged time through `Engine::get_busy_time`, as in production, and a frame leaves only after the executions before it |

`ProcessorCosts::for_large_machine` is derived from a CPU profile of d97d768, not fitted to latencies: a socket write with its read takes 27 µs, and a
one-vat call 22 µs, of which about 14 are on its leader's execution path. Every execution costs the same, so a purchase, whose executions take about
65 µs each, is too cheap relative to a one-vat call. A slowdown factor scales all costs, so that a saturated run needs fewer requests.

## What it reproduces

One seed each, at a610ae2. The tests are in `crates/simulator/tests/overload.rs`.

| Load | Simulator | Real processes |
|---|---|---|
| Furlong's mix on 9 nodes, slowdown 20, from 7,000 to 14,000/s | Hot purchases fall from 150 to 40/s, while one-vat commits rise | From 1,046 to 18/s |
| 3 nodes at 4% utilization, syncs of 60 ms | Hot purchases hold for 6 s, and then about 9 of 10 are refused. With 10 ms nothing is | They hold for 4 s, and then fall from 121 to 7/s |
| Payments over 10 to 20 accounts with 8 hot ones of halving popularity, audits, withdrawals and retrying callers; 400/s with 4 s at 800/s | Commits by second: 367, 408, 425, 549, 660, 327, 266, 272 | A collapse under such a burst was reported without figures |
| The same on 24 nodes, 400/s with 4 s at 1,600/s | 353, 409, 395, 395, 410, 586, 355, 175, 124, 147, 109, 125 | |

The slow-sync collapse needs no execution time at all. It was missing only because no test combined a stream with slow syncs for more than the 6 s
that the windows take to shrink.

**A wrong guess.** We expected `bench contention` to show the third collapse with wider shapes. It does not: with 16 timelines, three mixed hot objects and
skewed callers, on 5 and 24 nodes, 8 runs kept 84 to 107% of their capacity in the burst. Its hot objects are equally popular, so all of them stay in a
stream. The load that collapses also has accounts that are only sometimes hot, and calls that lock them outside the stream. We have not isolated which of the two matters.
