# A query showed calls of a hot object that then aborted

**Found by** the `history3` tester, a model, by reading the code. No release has the bug. Script: `history/query_sees_batch_that_recovery_aborts`.

**Symptom.** A partition separated a hot vat and its callers' vat from the directory and the mirror. A query returned 1,037 sales, and then that side
died. After the recovery the vat had 1,021, and the outcome of 16 calls was `aborted`.

**Cause.** [The fourth quorum of streams](../streams/hot-object-blocks-without-directory.md) makes the sequencer the last acceptor, so only the commit of the entry
that applies a batch chooses it. Snapshot reads still took every applied batch for chosen, as it is with the other quorums. A waiting query, whose fence was
already confirmed, was answered before that entry had reached a follower. The next leader aborted the batch with the directory, which had closed the stream
with the mirror's shorter copy. The model of streams has no reader, and no random load had met the sequence.

**Fix.** A snapshot reply waits for the entry that decides a batch of an ended stream, as it already did for an abort. Calls, votes, messages and the answers
to inquiries always waited for a later entry.

**Cost.** After a stream ends with pending batches, the queries of its sequencer's vat wait for one commit. An open stream is not affected.

**Test.** `query_waits_for_the_entry_that_chooses_a_batch_with_its_participants` in `stream_losses.rs` fails without the fix.
