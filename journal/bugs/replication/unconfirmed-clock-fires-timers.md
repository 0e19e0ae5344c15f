# A wrong clock that only one peer contradicted fired timers

Found by two independent testers (models), with `open/history/wrong_clock_fires_timers_across_cut_link` and
`reproductions/shard_keeps_wrong_clock_of_outvoted_node`.

**Symptom.** A node restarted with its clock ahead, and fired timers an hour early although most clocks were right. In one script a link
was cut. In the other a node was down, and a shard shared timelines with only one running peer.

**Cause.** A shard counted only the clocks that it heard itself. One against one was a tie, which its own clock broke. A shard with only
unreplicated vats compared with nobody.

**Fix.** A time is *confirmed* once the clocks of two hosts have supported it, and no timer fires and no result expires by one contradicted clock.

- A node with a confirmed time sends it to each peer whose clock differs from its own (`ConfirmedTime`). It breaks the tie of a node that has none.
- Until then, timers and expiry use the earlier of the node's clock and the latest lower bound of a peer's.
- A shard that has replicas and watches fewer than two other hosts exchanges heartbeats with the next two members.

**Cost.** `ConfirmedTime` is sent from cluster version 2 on. Before `upgrade finalize`, such a node fires no timer early, but its `Date.now()` is
its own. Nodes with equal clocks send no more than before, apart from the heartbeats of the last point. Two nodes whose clocks have always
differed fire the timers of the faster one late by the difference.

**Not done.** In a tie that no peer can break, a timer is still set by the leader's clock. If that is the wrong one and behind, the timer is early after
the correction. Setting it by the later clock would instead postpone a right node's timers by the whole error of a wrong peer, for good. Nothing
tells the two cases apart.

**Tests.** The three of `crates/simulator/tests/scenarios/clocks.rs` failed before. `clock_step_is_outvoted_on_a_node_that_has_only_unreplicated_timelines`
in `crates/replication/tests/cluster/failover.rs` covers the last point.
