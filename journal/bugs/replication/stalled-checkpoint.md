# A node with a stalled checkpoint kept leading, and refused all writes

- **Finder:** the `reports` tester, a model, with `reports/stalled_checkpoint_keeps_leaderships`.
- **Symptom:** one sync of the state store did not return. The node answered `overloaded` for as long, and looked healthy.
- **Cause:** only the log's syncs counted toward a node's health.
- **Fix:** the time for which a node has refused work while waiting for one checkpoint is a cause of degradation, `stalled_checkpoint`. That
  covers whatever blocks that thread, also the record and a full archive spool. If the peers wait as long, nothing moves.
- **Test:** `node_with_a_stalled_checkpoint_hands_over_its_leadership_unless_all_have_one` in `crates/replication` failed before.
