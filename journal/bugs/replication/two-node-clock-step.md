# A cluster of two nodes did not detect the step of a clock

The documents had admitted that one or two nodes lack a clock correction (K21), but claimed that two detect a step. A model showed with
`review/clock_step_fires_timers_on_two_nodes` that they did not.

**Symptom.** One of two clocks stepped two days ahead, and a timer of one day fired. That breaks the promise that one node's wrong clock fires no timer. No commit depends on a clock.

**Cause.** Two nodes keep one replica of each timeline, so they share none and exchanged no heartbeats. The tie-break had been tested only without a network.

**Fix.** The two members of a cluster exchange heartbeats. They do not watch each other, so neither declares the other dead.

**Test.** `clock_step_is_outvoted_by_the_other_of_two_nodes_that_share_no_timeline` in `crates/replication/tests/cluster/failover.rs` failed before.

**What no fix covers.** A single node that reads a step forward cannot tell a clock that went wrong from one that was corrected, or from a machine that resumed. Ignoring the step
would make `Date.now()` wrong and timers late in those two cases, and a restart would hide it anyway. Two clocks that differ from the start are symmetric. Both need a third source of time.
