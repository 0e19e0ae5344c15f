# A drain counted the time of its moves as silence

**Finder:** the `cursors5` developer, a model, by reading. It is a regression of 4410e8e.

**Symptom:** a node was paused when its drain began, ran during 30 s of moves, and was paused again for the first copy of its record. The command removed it without that record.

**Cause:** the 30 s of silence counted from the first probe, and nothing probed the node while replicas moved.

**Fix:** the command probes the node during the moves too. One answer makes the copy mandatory.

**Test:** `a_drain_waits_for_a_node_that_answered_only_during_the_moves` runs real processes, so the bug has no separate script. Without the fix it gets `is_record_copied=false`.
