# A call whose votes outlast the recovery timeout never commits

**Found** when the simulator got separate random streams: `attempt_is_not_recovered_while_each_phase_ends_within_the_recovery_timeout` then got no answer in 10 s.

**Cause.** Two slow disks formed the majority of one vat, so the timeouts, which follow the median disk, did not grow. The first vote waited for the sync of an unrelated
record, took 170 ms instead of 85, and was recovered after 100. Each retry's vote then waited behind the records of the previous recovery, and was recovered too. Only a large attempt got more time at a retry.

**Fix.** Every call whose attempt ends after the recovery timeout extends that of its next attempt: by a quarter, and then by twice the previous extension. As for a large attempt, a
participant waits for the extension only while the executor leads its root. Test: `call_commits_although_each_vote_outlasts_the_recovery_timeout`.

The first test assumed that no other record is being synced, and did not ensure it. It now waits for quiet logs. Its assertions are unchanged.
