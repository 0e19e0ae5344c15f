# A deploy relied on a deposed leader's search for messages

A model suspected it during [an earlier fix](deploy-trusts-uncommitted-rows.md). It was reproduced in the directory's simulated cluster, and has no script.

**Symptom.** A deploy removed a method although a message to it was pending.

**Cause.** A timeline counted as searched once any node that believed it led it had read its rows. A deposed leader lacks its successor's rows, and can finish first.

**Fix.** After the last page the leader requests an entry, and reports the timeline when that is committed. A loss of leadership discards the unfinished search.

**Cost.** A deploy that removes or changes a method commits up to two more entries in each vat, and `deploy --check` one. Each commit of a vat also visits the map of searches, which is otherwise empty.

**Test.** In `a_deploy_does_not_rely_on_the_message_search_of_a_deposed_leader` the deploy succeeded before the fix. The test pauses the old leader's replication,
so that it does not resign, and gives the successor 120,000 rows to read.
