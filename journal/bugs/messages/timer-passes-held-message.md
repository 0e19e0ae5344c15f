# A timer passed a message that waited for an undecided branch

**Found by** the `breakcore4` tester, a model. No release has the bug. Script: `history/timer_passes_message_behind_undecided_call`.

**Symptom.** Each call sent a message that opens an offer, and set a timer of 50 ms that expires it. With six pauses of 300 ms in a vat that those calls do not use,
57 of 252 offers expired before they opened. The documents allow that, but neither release does it.

**Cause.** [The channel of timers](stalled-message-blocks-timers.md) waited only for messages that were shipped or queued. A message is neither while an undecided
attempt may still send before it. Loads without a hot object did not show this, because senders lock their channel. Only the branches of one stream share that lock.

**Fix.** A timer waits for those messages too, until the attempt is older than the timeout of a streamed attempt, 2.4 s by default. An attempt that a lost vat leaves
undecided therefore still blocks no timer for good.

**Cost.** A channel of timers that is held back is checked again once in each delivery interval.

**Test.** `timer_waits_for_a_message_behind_an_undecided_branch_unless_that_is_overdue`.
