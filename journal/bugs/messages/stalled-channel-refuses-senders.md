# A stalled channel got the senders of healthy channels refused

**Found by** the `history4` tester, a model. Script: `history/stalled_channel_refuses_other_senders`.

**Symptom.** One vat's messages waited behind a handler that needs a lost vat. Another vat of the same node sent the same receiver two messages a second,
which took 150 ms each. Three quarters of the calls of both senders got `overloaded`.

**Cause.** Backpressure sums a node's undelivered messages by destination. It divided the stalled backlog by the rate of the healthy channel, and both drew on the credit of that one.

**Fix.** The receiver's acknowledgement says that the next handler needs a lost timeline. Until the channel makes progress, its messages are not counted and its senders are not slowed.

**Rejected.** Two ignored shipments, which let timers pass a channel, also describe a handler that takes a second. Its senders must be slowed.

**Cost.** One more byte in each acknowledgement, which changes the peer protocol.

**Test.** `stalled_channel_counts_toward_the_backlog_of_no_sender` fails without the fix.
