# The node's limit refused a quiet vat for its neighbor's wide calls

An independent tester, a model, found it. Script: `open/history/quiet_vat_refused_for_neighbor_permits`.

**Symptom.** While one vat overloaded its node with calls over 41 vats, 12 to 23% of another vat's calls over two vats got `overloaded`.

**Cause.** All calls shared one flow in the queue of the node's limit.

**Fix.** Each vat has its own flows there, and pays for its slots. A flow with less than an eighth of an equal share of the recent arrivals is not refused, because wide calls can keep
all slots for longer than `max_queue_delay`. It still waits for that time.

**Failed attempt.** The share was first one of the queue's length. Refusals keep the busy vat's queue short, so 3 of 122 and 3 of 165 quiet calls were still refused.

**Second cause.** 2 of about 165 calls were still refused, in 2 of 3 runs of a debug build. The counts of arrivals start anew with each period of load, when the busy vat already holds the slots.
A trace of the refusals showed 5 or 6 arrivals of the quiet vat beside 0, 8, 10 and 34 of the busy one.

**Second fix.** An arrival counts by its slots, as its service does, and the queue refuses nothing before its arrivals have asked for 512 slots. The cost is that those first requests wait for any time up to their timeout.

**Tests.** `limit_of_a_node_refuses_a_busy_vat_and_serves_a_quiet_one` and `limit_of_a_node_refuses_no_quiet_vat_while_the_busy_one_holds_the_slots_and_queues_little`.

**Not changed.** The limits for one leader keep one flow for each class. They refuse only calls that use the loaded vat.
