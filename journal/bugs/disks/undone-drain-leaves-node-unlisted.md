# After a rollback had undone a drain, the cluster directory lacked that node

**Finder:** an independent tester, a model. **Script:** none; the test runs real processes.

**Symptom.** Every `rotate` failed with "cluster.json lacks node=3". `cluster start` did not start that node, so its timelines stayed under-replicated.

**Cause.** A drain removes the node from `cluster.json` and `client.json`, and the rollback made it a member again only in the map.

**Fix.** `accept-rollback` lists each member again whose `node.toml` still exists. Without that file the node may have been added in another copy of the cluster directory, so `rotate` still refuses, and its error now names a second drain too. Repeating the command repairs a cluster that 0.4.0 has rolled back.

**Test.** `a_rollback_that_undoes_a_drain_lists_the_node_again_and_one_that_undoes_a_revocation_closes_the_cluster`.
