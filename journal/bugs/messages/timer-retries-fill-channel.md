# The retries of stalled timers filled their vat's channel

**Found by** the `break-protocol` tester, a model. Script: `history/stalled_timers_delay_other_work`. It was a remainder of [the fix for stalled handlers](stalled-handlers.md).

**Symptom.** While 30,000 due timers needed a lost vat, every other message within their vat waited 23 to 32 s.

**Cause.** Each timer was due again after 2 s. Once all of them took longer than that, nearly all were in the channel at any time.

**Fix.** A leader spaces the retries by three times their duration, and by at least 1 ms. They also begin 1 ms later for each message in the channel.
Without that, they became due behind the first executions, and the next two messages still waited 8 s and 3 s.

**Cost.** After the vat returns, the last timer can wait for one round of retries: 30 to 90 s for 30,000. A message still waits for the first execution of each timer before it.

A stalled message still blocked the timers behind it, until [a later fix](stalled-message-blocks-timers.md).

**Test.** `retries_of_many_stalled_timers_leave_their_channel_free` found 1,658 of 2,000 timers in the channel before the fix, and allows 50.
