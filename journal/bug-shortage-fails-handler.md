# The memory of other work turned a large message into a dead letter

**Found** by a model, as a lead from the code. Script: `history/memory_of_other_work_fails_handler`.

**Symptom.** With a budget of 512 MiB, a handler with 115 MB of rows and as much heap commits on an idle node. While slow uploads raised the usage to 137 MB, it
became a dead letter.

**Cause.** [The fix for endless repeats](bug-execution-overloaded-forever.md) made the first shortage final for an execution above 3/8 of the budget, at a usage of 63.5%.
New work starts until 66.7%, so nothing made room for it.

**Fix.** Up to half of the budget, the one large execution continues until 75%, so new work stops first. If it still does not fit, a handler is repeated for up to
10 minutes. A call gets `limit_exceeded` then, because no node could tell for how long its client has been repeating it.

**What remains.** Above 3/8 the result can still depend on other usage, as the table of limits says: for a call while other work holds over a quarter of the budget, for a
handler if that lasts 10 minutes, and for either above one half. Both ways to remove that dependence are worse. A fixed limit of 3/8 always fails programs that commit on 0.2.0. Waiting
without end blocks the channel forever on a node whose replicas and block cache take their 3/8.

**Cost.** Such a handler holds up its channel while it waits.

**Tests.** `an_execution_within_half_of_the_limit_continues_until_an_overdraft_and_can_be_retried`; the old rule gives `limit_exceeded` at its second assertion. Only the script covers the repeats in the executor.
