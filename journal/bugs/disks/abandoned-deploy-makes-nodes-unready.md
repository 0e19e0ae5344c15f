# A node that had missed a rollback to before the first deploy made all nodes unready

**Finder:** an independent tester, which is a model. **Script:** `abandoned_deploy_makes_all_nodes_unready`. No release has it.

**Symptom.** After `accept-rollback --without 3` and the return of node 3, every `/ready` was 503 until that node was restarted.

**Cause.** Only the installation of a deploy lowered the one that a node requires, and a map without a deploy installs nothing. So the node announced its abandoned deploy, and its peers waited for that and held its messages.

**Fix.** A node whose map has no deploy forgets the stored, the required and the pending one.

**Test.** `node_that_has_missed_a_rollback_to_before_the_first_deploy_makes_no_node_unready` of the simulator.
