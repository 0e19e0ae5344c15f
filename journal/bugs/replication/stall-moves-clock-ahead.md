# A stalled shard moved its clock ahead by the stall

Found by an independent tester (a model), with `open/history/timer_fires_early_after_shard_stall`.

**Symptom.** With equal clocks and slow reads, timers fired up to 533 ms early, and the log blamed the node's correct clock.

**Cause.** A heartbeat bounds its sender's clock from below only if the receiver reads its own clock after the arrival. The shard's loop read it
before a step that could block, and the transport before it read the sockets. All peers then seemed ahead by the stall, and outvoted the node.

**Fix.** The shard reads the monotonic clock for each frame. A sample that claims to have been sent after the time of its input gives no bounds. That also
covers a sample for an earlier process of the node, which had an upper bound that nothing proved. A reading of both clocks is repeated if a pause fell
between them, because that pause was added to the wall time twice.

**Cost.** One more reading of the monotonic clock for each frame between nodes, and for each reading of both clocks.

**Test.** `samples_that_arrived_after_the_time_of_their_input_move_no_clock` in `crates/replication/src/cluster_clock.rs` failed before.
