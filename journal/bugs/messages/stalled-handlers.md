# Handlers that needed a lost timeline stopped unrelated work

**Found by** the `transactions`, `history` and `audit` testers, which are models (D82). Scripts: `transactions/stalled_channels_block_healthy_vats`,
`history/timer_that_needs_a_lost_timeline_blocks_other_timers`, `history/senders_to_lost_vat_are_refused`.

| Symptom | Cause | Fix | Test in the simulator's `channels.rs` |
|---|---|---|---|
| With 21,000 stalled channels, a node refused every call | Each handler kept a running slot, and ran again every 50 ms | The handler ends, and its sender ships the message again with its usual backoff. A handler that sleeps for another reason ends when half of the slots are used | `handler_that_waits_for_a_lost_timeline_holds_no_running_slot` |
| One timer stopped all timers and messages of its channel | A due timer was an ordinary message | The receiver consumes its position and stores it as its own timer, due in 2 s, in one log entry | `timer_that_needs_a_lost_timeline_delays_nothing_else_of_its_channel` |
| Senders to a lost vat got `overloaded` for seconds | Backpressure ignored the destination's health | It does not apply to an unavailable timeline | `sender_is_not_refused_for_the_backlog_of_a_lost_vat` |

Each test failed before its fix.

A due timer is marked by the top bit of its position's index, so the format of outbox rows is unchanged. A timer that an earlier release had already
moved to the outbox has no mark, and still waits in order.

A plain message still stalls its channel: a later message may depend on it, and the send order is promised.

**Cost.** After the timeline returns, a stalled channel continues at its sender's next shipment, up to 9 delivery intervals later instead of 50 ms.
Each waiting timer writes its row again every 2 s.
