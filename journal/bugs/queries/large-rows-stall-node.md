# A query of many large rows stalled its node

**Found by** `large_executions_take_turns_or_exceed_a_limit` and a neighboring test, which failed now and then on a busy machine.

| Cause | Fix | Test |
|---|---|---|
| 600 fetches left in one step, and the node's own leaders read 600 MB only to report the sizes. That step took 1 s | A run reads about 8 MiB of such rows, and further fetches wait for later runs | `fetches_beyond_the_budget_are_served_once_each_in_later_runs` |
| A reply ends after 2 MiB, but its background load read all keys of the fetch, in each round again | The load stops at the size of a reply | `load_skips_rows_but_not_pages_after_max_row_bytes` |

Both come from the [unreleased work](../../decisions/testing/unreleased-work.md), where the longest step fell from 638 to 823 ms to 31 to 95 ms. That was not measured again. There is no script.
