# A sequencer that answered and could not decide kept its participants locked

**Finder:** the `history7` tester, a model. **Script:** `history/partial_partition_locks_connected_vat`.

**Symptom:** a hot vat was cut off from the directory, the mirror and one participant. The accounts of another participant, which reached everyone, were still locked after 30 s.

**Cause:** a branch asked the witness only if the sequencer failed its probe.

**Fix:** it also asks a witness that answers once its lock is older than the timeout of a streamed attempt. No message has changed.

**Test:** `sequencer_that_reaches_only_one_participant_leaves_no_lock_there` fails without the fix.

**Cost:** a stream that is merely that slow is closed too.
