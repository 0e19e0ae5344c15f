# Calls timed out while a majority needed a snapshot

- **Finder:** the `replication` tester, a model, with `replication/no_refusal_while_voter_receives_snapshot`.
- **Symptom:** `status` listed the vat as unavailable, and each call waited for its whole timeout instead of being refused.
- **Cause:** the leader counted a voter without rows toward its majority, and kept serving.
- **Fix:** after 1 s in that state it stops serving and appends an empty entry, so it is like a new leader that has not yet committed. The
  upper layers already refuse work for those. Stepping down would have been simpler, but a new term restarts the snapshot.
- **Test:** `leader_does_not_serve_while_its_majority_needs_a_snapshot` in `crates/replication` failed before.

**Two sessions for one recipient.** A tester suspected, by reading, that these could reach an `expect`: a late acknowledgement ends Raft's
snapshot state, and a second snapshot revives the first session. We did not reproduce it. A new session now ends any earlier one.
