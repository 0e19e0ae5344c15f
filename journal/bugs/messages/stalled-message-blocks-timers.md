# A stalled message blocked the timers of its channel

**Found** as the rest of [D82](stalled-handlers.md), whose finders are models. Script: `history/stalled_message_blocks_timers`.

**Symptom.** While the handler of a message needed a vat without a majority, no later timer between the same two vats ran.

**Cause.** A due timer took a position in the channel of the messages, and the receiver stores one position for each channel.

**Fix.** Each pair of vats has a second channel for due timers, with its own outbox rows, size row and inbox position (`ChannelId`). Its keys have a
suffix, so the rows of both releases keep their meaning and need no migration. A claim names its channel by the timer bit of its position, so
the format of prepared handlers is unchanged too.

Two independent channels would let a timer overtake a message whenever the messages have a backlog: an expiry could run before the message
that opens what it expires. The documents allow that, but no release has done it. So the sender holds a due timer behind the earlier messages
that it has shipped, until a receiver with a majority has ignored two further shipments. That covers every cause of a stall, and needs no new peer message.
The acknowledgements of timers that pass a stall are no progress for backpressure, which would otherwise refuse the senders of the stalled messages.

**Cost.** The first timer behind a stall waits for three delivery intervals. A message can now pass a due timer. Two peer messages have one more byte.
A timer that was already due and undelivered at the upgrade is stored as a message, and keeps its position among them.

**Tests.** `stalled_message_delays_later_messages_but_no_timer` failed before the fix. It also cuts the power of the sender's leader, and checks that
everything runs once. `timer_waits_for_earlier_messages_that_make_progress` keeps the order of the releases.
