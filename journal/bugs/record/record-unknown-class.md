# A node that was behind served turns with `class: null`

**Found by** the `connectors` tester, a model: `clients/outbound_worker_skips_payouts_after_pause`.

**Symptom.** A node was paused for over 60 s, during a deploy that added a class. When it resumed, `examples/outbound` skipped 6 of 24 payouts.

**Cause.** A node withheld a turn with an unknown class only if the turn or the process was less than 60 s old.

**Fix.** It always withholds such a turn, and the reader asks another node. A bundle names the classes of all earlier deploys, so the wait ends
when the node has loaded the latest.

**Test.** `a_turn_of_an_unknown_class_waits_for_the_deploy`. Its earlier version asserted that the old turns were served. The script passed three times.
