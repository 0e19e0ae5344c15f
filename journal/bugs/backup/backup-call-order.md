# A backup held a client's later calls without its earlier ones

**Found by** the `backup` tester, a model: `backup/known_backup_reorders_client_calls`. The documents had admitted it.

**Symptom.** With one clock 80 ms ahead, a client that alternated between two vats had 64 and 67 calls in the backup.

**Cause.** The cut was the highest clock. A fast node acknowledged calls above it, while a slow one committed below it until its `Seal` came.

**Fix.** After `Begin` has found the nodes that answer, three rounds follow. `Hold` reads each clock, and withholds all answers to
clients and all frames to the other nodes. `SetCut` advances every clock past the cut. `Release` ends the hold, and fails if it has
timed out. So nothing above the cut is acknowledged while a participating node can write below it. A leader outside the hold still can,
so a replica reports its cut as `Late` if it has an entry that it cannot date to before the release. Both failures cause another cut.

Reading showed a related gap: a move logs a fence up to 25 ms ahead of its node's clock, so the entries after it could be outside the
cut while their messages had clocks inside. `SetCut` refuses a cut below such a fence.

**Cost.** A backup delays all answers once, by two round trips of the command. A node that fails in that moment delays them by 400 ms,
and by up to 2 s in the fifth cut. Each answer and frame checks the node's pins, of which there are usually none.

**Tests.** `an_ordered_cut_has_no_call_without_one_that_was_acknowledged_before_it_began` gets 8 and 10 calls without the hold, and 6
and 12 without `Late`. `cut_below_a_fence_that_was_logged_during_the_hold_is_refused` covers the fence. The fault tests' `backups` check
now tests this order too. The script passed three times.
