# An object's history succeeded without the turns of stopped nodes

**Found by** the `operator3` tester, a model: `backup/object_history_omits_turns_of_stopped_nodes`.

**Symptom.** After a move, and with the former nodes down, `vatline record TOKEN --json` listed 1 of 21 calls and exited with 0.

**Cause.** A scan dropped the page's mark that a silent node may fill its gap, so the command took the first turns for expired ones.

**Fix.** The scan keeps that error. The command fails with it after its output, and the console shows it.

**Cost.** A history that reaches back to expired turns fails while any member is down, as a follower does. A `--since` within the record avoids that.

**Test.** `a_history_fails_if_a_stopped_node_may_have_its_first_turns`, seen to fail without the fix.
