# Uploads of parts and waiting repeats had no bound in bytes

Leads of a tester, reproduced by another. Both are models.

## Uploads

**Symptom.** In `history/large_prepares_exceed_memory_budget`, 12 nodes each wrote 20 MB to vats of one leader. With a budget of 512 MiB, it reached 939 MiB.

**Cause.** Each sender admitted its commit against its own budget. The receiver took every part.

**Fix.** A node's uploads share 1/32 of its budget until they are validated. One attempt may exceed that, and does not count, so a sender that fails leaves room for others.
The log then makes several copies, so no upload grows past 256 KiB while the log is backlogged and a quarter of the budget is used. The leader otherwise votes to abort, and the
transaction runs again. The peak was then 439 MiB, against 372 for the same calls in turn.

**Rejected.** A first version voted only when the prepare arrived. The other participants would log theirs by then, and their backlog could refuse the retry, without end.

**Cost.** A refused transaction executes again. Admission is not in order of age, so a large one can be refused repeatedly while other large ones keep its receiver busy.

**Tests.** `concurrent_uploads_above_the_bound_of_their_receiver_commit_in_turn` and `a_backlog_that_holds_memory_refuses_only_the_start_of_a_large_upload`.

## Repeats

**Symptom.** In `history/waiting_repeats_exhaust_memory`, the repeats of one slow call with 3 MB of arguments took a node to 163 MiB of 256. They could also take all of `max_running_transactions`.

**Fix.** A repeat shares equal arguments with its original. All together may take 1/32 of the budget and half of the slots. A further one is interrupted, so its client sends it
again. A refusal would be wrong, since the original can still commit.

**Test.** `waiting_repeats_are_bounded_in_bytes_and_in_number`.
