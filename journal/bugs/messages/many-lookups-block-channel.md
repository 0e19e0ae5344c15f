# A handler with many lookups was `overloaded` forever

**Found by** the `clients4` tester, a model. Script: `clients/many_lookups_block_channel`.

**Symptom.** On an idle node with a budget of 512 MiB, a handler that looked up 300,000 entries of 100 bytes was repeated without end, and blocked its channel.
Release 0.2.0 did the same.

**Cause.** An execution's size was its heap and the values of its rows. The cache and the workspace take several hundred bytes more for each row. Those counted as
[the usage of other work](../memory/shortage-fails-handler.md), so the execution caused its own retryable shortage.

**Fix.** The budget has an estimate of that overhead, which counts toward the execution's limit of half of the budget.

**First attempt.** The estimate counted only in a shortage, so [other work decided the result](other-work-decides-row-limit.md).

**Rejected.** Only excluding it from the other usage lets an execution exceed the budget.

**Cost.** An execution that exceeds one half only with its overhead fails, such as 400,000 lookups at 512 MiB, which could commit before.
With the smallest budget, 256 MiB, such executions reached a resident size of 291 MiB in a release build before the fix, and of 322 MiB in a debug build after the first attempt.

**Tests.** `many_lookups_of_small_entries_get_a_final_answer` failed before the fix. `row_overhead_is_not_the_usage_of_other_work` covers each threshold.
