# The metric of undelivered messages fell to 0 while they were stalled

**Found by** an independent tester, a model. A regression of [the bounds on active vats](../memory/active-vats-exhaust-memory.md). **Script:** `stalled_messages_vanish_from_metric`.

**Cause.** Only leaders counted their outboxes, and a vat with stalled messages can now be idle.

**Fix.** The last leader keeps the count until its replica is active again, and adds it to the metric and to its status.
The count is not stored: after a restart of that node it is missing until the vat's next retry.

**Test.** `undelivered_messages_of_idle_vats_are_counted`.
