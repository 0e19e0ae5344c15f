# The memory budget did not cap the block cache

- **Finder:** the `review` tester, a model, with `review/block_cache_exceeds_memory_budget`.
- **Symptom:** after reading its data once, an idle node refused everything until it restarted.
- **Cause:** `block_cache_bytes` went to the store as it was, and that cache never shrinks.
- **Fix:** it is capped at an eighth of the budget.
- **Test:** `the_budget_limits_the_block_cache` (end to end).
