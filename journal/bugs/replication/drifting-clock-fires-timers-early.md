# A clock that ran fast fired timers early while a third node was down

- **Finder:** an independent tester of the core, a model.
- **Script:** `drifting_clock_fires_timers_early`.

## Symptom

With one node of three down and the leader's wall clock 8% fast, a timer of 40 s fired after 37.1 s, and no node logged a warning.

## Cause

Of two votes, the node's own clock broke the tie while it was within 100 ms of the agreed time. So each tick moved the agreed time to that clock, and only a step was ever outvoted.

## Fix

1. The agreed time itself breaks the tie. A wall clock that leaves its monotonic clock loses, however slowly it does.
2. On Linux a slew changes the monotonic clock too, and each of two nodes then sees the other drift. So a node with one peer fires timers and expires results no earlier than by the time that this
   peer uses, and logs a warning. That is the peer's reported time, so a step of its clock delays nothing.

Clearing the confirmation, as the tester suggested, lets whichever node notices the difference first adopt the other's report, which can be the wrong one.

## Tests

`clock_that_runs_fast_fires_no_timer_early_while_another_node_is_down` in `crates/simulator/tests/scenarios/clocks.rs` failed without the fix. `slewed_clock_reaches_no_time_before_its_only_peer` in
`crates/replication/src/cluster_clock.rs` covers step 2, and `step_of_the_only_peers_clock_delays_no_timer` its likeliest regression.

## Costs

- Step 2 needs the reports of cluster version 2.
- If the slewed one of two clocks is slow, timers are late on both nodes. A timer that is set by it fires early once a third clock has corrected it.
