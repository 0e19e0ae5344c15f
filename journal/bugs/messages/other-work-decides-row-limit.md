# Other work decided whether a handler with many lookups failed for good

**Found by** the `leads4` tester, a model. It is a regression of [804edec](many-lookups-block-channel.md). Script: `clients/other_work_decides_row_limit`.

**Symptom.** With a budget of 256 MiB, a handler with 110,000 lookups and 56 MiB of buffers committed on an idle node. Beside 50, 70 or 90 slow uploads it became a dead letter.
Beside 280 it was repeated, and committed afterwards.

**Cause.** The overhead of its rows counted toward its limit only at a usage above three quarters.

**Fix.** It counts at any usage, so [every shortage is `overloaded`](../memory/shortage-fails-handler.md) again.

**Cost.** That handler now fails on an idle node too, until the budget is raised. An execution with over 40,000 lookups counts as large, so under pressure it may have to wait for another.

**Tests.** `row_overhead_is_not_the_usage_of_other_work` and `a_small_part_counts_toward_the_limit_beside_a_large_row_overhead` failed before the fix.
