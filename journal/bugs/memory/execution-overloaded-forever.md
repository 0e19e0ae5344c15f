# An execution within the limits was `overloaded` forever

**Found by** the `transactions` tester, a model (D66), and by one failure of `a_query_over_many_vats_is_served_gradually` in CI.
Script: `transactions/oversized_handler_blocks_channel`.

**Symptom.** With a budget of 512 MiB, a handler with 150 MB of rows and 150 MB of heap was repeated without end, and blocked its channel.
In CI, four queries that should each reach the limit of 192 MiB got `overloaded` for 60 s.

**Cause.** The exempt execution ended with a retryable error at 63.5% of the budget, whoever held the rest.
- Its heap and its rows may each take 37.5%, so their sum could never fit.
- Even one of them fits only if everything else stays below 26%. Rows that wait for a checkpoint, caches, and up to 16 MiB for each competing
  repeat can exceed that. New work starts until 66.7%, so nothing made room. In six local runs of the test, which all passed, two had
  a refusal at that threshold (`used_bytes` of 341 MB). The log of the CI run has no usage, so this cause is inferred for it.

**Fix.** The budget adds up the heap and the rows of the exempt execution. Up to 3/8 it continues until 75%, so new work stops first and
makes room. Above 3/8 it ends at 63.5% as before, but with `limit_exceeded`.

**Not chosen.** A fixed limit on the sum would refuse executions that commit on 0.2.0. Reserving the exempt execution's whole limit would
pause all small calls whenever an execution of 17 MiB meets a half-used budget.

**Cost.** Small calls can wait while a large execution holds the budget above two thirds. The largest peak resident size in `memory.rs` was 444 MB of 537.

**Tests.** `an_execution_whose_heap_and_rows_can_never_fit_together_exceeds_a_limit` failed before the fix. The unit tests of `memory_budget.rs` cover each threshold.
