# A long call, a long query, sending calls and a query's upgrades starved

**Found by** the `transactions` and `review` testers, which are models (D72).

| Script | Cause | Fix | Test |
|---|---|---|---|
| `transactions/long_call_starves`: a call of 14 s never committed beside two writes a second | A reservation lasted at most 10.5 s | The root renews it at a third of its duration, while the job is queued, runs or commits, and until the call's deadline | `call_that_outlasts_a_reservation_commits_while_others_write_its_cell` |
| `transactions/query_starves_on_row_history`: a query of 0.4 s timed out while another map was written | Each fetch compared every change since the snapshot with each of its scans | An index of the history by key, also for validation | `selection_has_every_change_of_its_keys_and_few_others` |
| `transactions/handlers_starve_sending_calls`: all sending calls were refused | Messages of handlers used up the credit of calls | Only messages of calls are charged | `messages_of_handlers_use_none_of_the_credit_of_calls` |
| `review/queries_block_their_own_upgrades` | An upgrade needed a running slot, and the waiting queries held them all | It runs in its query's slot | `a_query_in_the_only_running_slot_commits_its_upgrades` |

Three of the tests failed before the fix. The test of the index has no earlier counterpart, since the bug was only a cost: it asserts that a selection visits
no change of another key, and the script shows the effect (0.9 to 1.2 s instead of a timeout after 10 s).

The index is built by the first read that would make more than 4,096 comparisons, so commits do not pay for it. Its memory counts toward the budget but not
toward the history's own bound.

**Cost.** A repeated long call blocks the writers of its cells for its whole execution, where it used to let them through after 10.5 s.
