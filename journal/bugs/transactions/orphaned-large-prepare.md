# The orphaned prepare of a large call kept its locks for 10 s

**Found by** the `audit` tester, a model. Script: `history/orphaned_large_prepare_locks_for_ten_seconds`.

**Symptom.** The leader of a large call was killed. A field that another vat had prepared for it stayed locked for 11.5 s.

**Cause.** A large attempt extends the recovery timeout of every participant, and only its executor watched it meanwhile.

**Fix.** After the ordinary timeout, a participant probes the root every 300 ms. It recovers as soon as the root has another leader or none, or the
executor's node has restarted. It probes the timeline and not the process, because only probes take detours around a cut link. The script's call now takes 1.3 s.

**Not changed.** A reservation of the background lane still lasts for its whole extension after its executor has died.

**Test.** `large_commits::orphaned_prepare_of_a_large_attempt_ends_within_1500_ms` takes 2.4 s without the fix.
