# A follower reported a rollback as `record_expired`

**Found by** the Node.js test "a follower does not continue its backlog after a rollback", which failed once on saturated cores.

**Symptom.** A follower had a backlog when all nodes were rolled back. It then got `record_expired` for the turns 1002 to 1069, with the advice to skip them, instead of `invalid_request`.

**Cause.** The follower asks for the turns of its backlog's epoch, so a node omits those that have replaced them. If a checkpoint has started another run after the requested turn, the node reports that start as the end of a gap.
Both followers threw at once, and only a page with turns or without a gap reached the leader's verification. On busy cores the test's last 100 calls are slow enough to include a checkpoint.

**Fix.** The followers of Rust and Node.js have the leader verify the backlog before they report a gap. That costs one request before the error, which is `timeline_unavailable` while the vat has no leader.

**Tests.** With `checkpoint_interval = "100ms"`, the unchanged test failed in 3 of 3 runs before the fix. The tests against mock nodes "a gap is reported as expired only if the leader still has the backlog's history" and
`a_gap_is_reported_as_expired_only_if_the_leader_still_has_the_history_of_the_backlog` failed before.
