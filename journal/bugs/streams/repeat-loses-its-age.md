# A call that timed out was repeated as the youngest, and starved

An independent tester, a model, found it. Script: `open/streams/purchase_of_two_hot_objects_starves`.

**Symptom.** Two hot objects each postpone a timer at every sale. Some purchases got `timeout` for 20 to 30 s, while hundreds of younger ones committed.

**Cause.** Such a call needs another timer handle after every sale, so it commits alone, after about 10 refusals by the stream. Its deadline ended it before that.
The repeat was a new transaction, with the youngest priority and no refusals.

**Fix.** A client's call that has had a conflict and ends without an outcome leaves its priority, its refusal score and its reservation round in its root's executor
(`executor/undecided_calls.rs`). The next request with that id takes them over. The round is needed because leaders ignore a reservation that is older than its release.

That alone left the script's longest purchase at 18 to 29 s. Two more changes followed:

| Cause | Change | Longest purchase |
|---|---|---|
| The wait for a lock permit took about as long as the timeout, and each repeat queued again | The repeat of a call that has reserved takes its permit without waiting | 11 to 17 s |
| Each of the 10 refusals cost a wait in the lock queue | A call that is older than the timeout of a streamed attempt commits alone at a wrong prediction, from its third refusal on | 9 to 14 s |

**Test.** `call_keeps_its_age_through_repeats_after_timeouts` (simulator): without the fix a call stayed unanswered for the whole 30 s, and with the first change the longest took 4.1 s. The other two changes have only the script.

**Cost.** A shard keeps up to 16,384 such records for 60 s. They are in memory, so a call loses its age when its root changes its leader.
Repeats can overdraw the limit of lock permits. Such purchases still commit alone: nothing was done about their throughput.
