# The stalled messages and timers of many vats delayed the timers of others

**Found by** an independent tester, a model. A regression of [the bounds on active vats](../memory/active-vats-exhaust-memory.md). **Script:** `stalled_message_holds_back_timers`.

**Symptom.** While 12,000 vats had a stalled message, their timers fired 12 to 37 s late.

| Cause | Fix |
|---|---|
| A timer passes a channel after two reshipments, and those are spaced by up to a minute | It passes as soon as the receiver reports the stall |
| An idle vat stored one time for its timer and its retry, and waited in the queue of retries, which can be far behind | It stores both, and waits in both queues |
| A timer that needs a lost vat was tried less often than every 2 s if other vats had such timers | The retries are spaced only while the shard is at its maximum of active replicas, where any timer can be late |

**Format.** With the flag of stalled work, the stored activation time has 44 bits of retry time and 16 bits of seconds until the next timer, rounded down. It needs cluster version 2, as that flag does.

**Tests.** `timers_fire_on_time_while_many_vats_have_a_stalled_message`, `timers_of_other_vats_delay_no_retry_below_the_maximum`.
