# A damaged node moved the only copy of its vats aside

Found by the `leads` tester, a model, with `joining_node_counts_as_replica`.

**Symptom.** Two nodes had announced a third, which had not started. After one flipped bit, a node moved its files to `damaged-1` and ran
without its vats, instead of refusing to start.

**Cause.** Three known members counted as proof of three replicas.

**Fix.** While its map gives it a timeline with one replica, a node keeps the file `unreplicated` beside `active`, and damage then stops
the start. That also covers the time until the moves to an added node have ended.

**Test.** `damaged_node_keeps_its_only_replicas_while_a_third_node_is_announced` in `crates/cli/tests/end_to_end/founding.rs` failed
before the change.
