# A channel waited for the probe of each lost vat in turn

**Found by** the `history4` tester, a model. Scripts: `history/timers_of_many_lost_vats_block_timers` and `history/unused_references_to_lost_vats_delay_messages`.

**Symptom.** Two of five nodes stopped, which took about 75 of 400 vats. Behind one payout timer for each vat, an unrelated timer waited 19 s, and 40 payouts were still
due 30 s after the nodes returned. Handlers that only stored a reference to one of those vats fell behind, so half of the sending calls got `overloaded`.

**Cause.** A node learned of each lost timeline separately, in 0.3 s or more, and a handler held its channel meanwhile, also for a prefetch. Retries are
[spaced by their duration](timer-retries-fill-channel.md). A background job held its thread in the same way; only the simulator has shown that.

**Fix.** A timeline is presumed lost while another on the same nodes is unavailable, until its own leader answers the probe that this starts. Prefetches skip it,
handlers are deferred, and jobs leave their thread. A call or a query still fails only on the verdict of the timeline's own probe.

**Rejected.** The first version asked the failure detector. It has no heartbeats of most nodes of a large cluster, and counts a restarted one as silent until its next message.

**Cost.** A channel still waits for one probe for each distinct set of nodes. If one vat is unavailable alone, a timer that uses another vat of the same nodes can be deferred once, by 2 s.

**Tests.** `timers_that_need_different_lost_vats_delay_no_other_timer`, `handlers_do_not_wait_for_prefetches_from_lost_vats` and
`calls_wait_for_different_lost_vats_without_a_background_thread` fail without the fix.
