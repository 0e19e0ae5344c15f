# `logs --follow` omitted a node that was added later

**Found by** an independent tester, a model. Script: `open/tools/logs_follow_omits_added_node`.

**Symptom.** No line of the new node was printed, without a warning.

**Cause.** The command listed the members once.

**Fix.** A task lists them every 2 s, so an outage of the directory delays no output. A new node is read from its first line.

**Test.** `logs_follow_an_added_node`.
