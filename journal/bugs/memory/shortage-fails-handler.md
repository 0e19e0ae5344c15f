# The memory of other work turned a large message into a dead letter

**Found** by a model, as a lead from the code. Script: `history/memory_of_other_work_fails_handler`.

**Symptom.** With a budget of 512 MiB, a handler with 115 MB of rows and as much heap commits on an idle node. While slow uploads raised the usage to 137 MB, it
became a dead letter.

**Cause.** [The fix for endless repeats](execution-overloaded-forever.md) made the first shortage final for an execution above 3/8 of the budget, at a usage of 63.5%.
New work starts until 66.7%, so nothing made room for it.

**First attempt.** A handler within half of the budget was repeated for 10 minutes. A final failure still depended on other work: for a call above 3/8, for a longer shortage, and above one half.

**Fix.** Heap and rows together have a fixed limit of half of the budget, which is checked at any usage. Every shortage is `overloaded`. The one large execution continues while all
other usage is below 3/8, which is the share of replicas and the block cache, so a permanent usage within the documented bounds does not block it.

**Rejected.** A limit of 3/8 fails more programs that commit on 0.2.0. One of 5/8 would fail almost none, but could never fit beside that 3/8, and so would block a channel forever.

**Cost.** An execution between one half and 63.5% of the budget could commit on an idle node of 0.2.0, and now always fails. That needs a budget under 2 GiB. Usage can reach 7/8
instead of 3/4. A handler holds up its channel for as long as a shortage lasts.

**Tests.** `only_the_size_of_an_execution_decides_whether_its_failure_is_final` and `the_rows_of_an_earlier_execution_do_not_count_toward_the_limit`.
