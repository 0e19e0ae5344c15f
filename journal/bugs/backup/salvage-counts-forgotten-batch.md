# A salvage counted a batch that its sequencer had forgotten

- **Found by:** `a_salvaged_vat_applies_no_commit_of_a_stream_without_its_predecessors`, once votes arrived one trip earlier.
- **Symptom:** a salvaged vat applied a commit of a stream without its predecessor.
- **Cause:** a mirror's copy of a batch can outlast the sequencer's own. The salvage took that copy as proof that the predecessor would commit, but the restored sequencer aborts the prepared branches of a batch that it has forgotten.
- **Fix:** a predecessor counts only if its sequencer will have its batch after the recovery (`list_known_batches`).
- **Test:** the same scenario.
