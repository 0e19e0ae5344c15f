# A call that timed out was repeated as the youngest, and starved

An independent tester, a model, found it. Script: `open/streams/purchase_of_two_hot_objects_starves`.

**Symptom.** Two hot objects each postpone a timer at every sale. Some purchases got `timeout` for 20 to 30 s, while hundreds of younger ones committed.

**Cause.** Such a call needs another timer handle after every sale, so it commits alone, after about 10 refusals by the stream. Its deadline ended it before that.
The repeat was a new transaction, with the youngest priority and no refusals.

**Fix.** A client's call that has had a conflict and ends without an outcome leaves its priority, its reservation round and, unless an overload has ended it, its refusals in its root's executor
(`executor/undecided_calls.rs`). The next request with that id takes them over. The round is needed because leaders ignore a reservation that is older than its release.

**The first version caused a worse bug,** which another tester, a model, found (`reproductions/hot_object_stays_slow_after_pause`). It also passed on the refusals and the lock permit, and let an overdue call commit alone sooner.
After any delay of 2.4 s, each call that committed alone stopped the stream, so that all others became overdue too. The rate stayed at 3% for as long as the load lasted.

| A repeat takes over | Longest purchase, s | Commits/s after a pause, from about 1,500 |
|---|---|---|
| Age, refusals and permit, and an overdue call commits alone | 9 to 14 | 44 |
| Age, refusals and permit | 8.6, 10.6, 10.7 | 49, 488, 1,061 |
| Age and refusals | 21.7, 25.1 | 57, 58, 480, 1,119 |
| Age and permit | 5.2, 5.7 | 1,023 to 1,286 in four runs |
| Only the age | 6.4, 6.5 | 810 to 1,174 in four runs |
| **Age, and refusals except through an overload** | 5.4, 6.0, 6.2 | 758 to 1,314 in four runs |

So the refusals that outlasted an overload caused both the long purchases and the collapse, and the two additions had only compensated for them. The permit was dropped too, because repeats could overdraw its limit.
With only the age, the simulator's test failed: a call whose timeout is 500 ms never collects enough refusals to commit alone.

**Test.** `call_keeps_its_age_through_repeats_after_timeouts` (simulator): without the fix a call stayed unanswered for the whole 30 s. The collapse [returned with short timeouts](repeat-loses-its-locks.md).

**Cost.** A shard keeps up to 16,384 such records for 60 s. They are in memory, so a call loses its age when its root changes its leader.
