# Two tests of the record timed out on a saturated machine

**Symptom.** `a_search_waits_for_an_answered_large_transaction` and `a_truncated_turn_is_in_the_history_of_every_object_that_it_changed` each
timed out once. The output of those two failures was not available, so the cause comes from a reproduction.

**Cause.** Their calls write 60,000 and 13,500 entries, and took 1.9 s and 1.1 s in a debug build on one core. They had the default timeout of
`vatline call`, 10 s, so the tests asserted a duration. With 12 and 6 busy loops on that core, the same calls both failed with "no answer within timeout=10s".
The search that follows has a second limit: it waits 10 s for the transaction to be applied, which took 1.9 s.

**Fix.** The calls get 300 s, also in `the_end_follows_an_answered_large_transaction`. A search that says it is incomplete is repeated, and the
first that succeeds must have the turn. The workloads are unchanged.
