# A salvage took a vat from an abandoned disk, and dropped the later commits of a running node

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/salvage_prefers_abandoned_history`.
- **Symptom:** after `node accept-rollback --without 3`, the loss of node 1 and a start of node 3, the restored ledger had the abandoned entries and none of the later ones. The report was empty.
- **Cause:** the command compared logs by term and index, and cluster maps by version. Neither can be compared between histories, and a rollback does not raise the term above that of the absent nodes.
- **Fix:** each replica and each map names its history.
  - An abandoned log counts only if no node has the timeline in the current history, or knows that it has not started there. It is then listed in `abandoned_timelines`. Among abandoned logs, the latest history wins.
  - The map comes from the latest history.
  - A node that has not learned of the rollback takes its replicas for current, and can even seal them. The salvage names it and fails, until it has met a peer or is stopped.
  - The search of `accept-rollback` follows the rule of its plan, which reinstates an abandoned log if no other history has changed the timeline.
- **Tests:** `crates/backup/tests/salvage.rs`, and `a_salvage_prefers_the_accepted_history_to_an_abandoned_one_with_higher_terms` (end to end).
- **Cost:** two optional JSON fields in answers to the operator. A node of 0.4.0 omits them, so its replicas count as current.
