# A deploy was refused for a concurrent deploy that did not exist

**Found by** an independent tester, a model. **Script:** `open/partitions/isolated_node_makes_deploy_report_false_conflict`.

**Cause.** The client took the versions that it expected from any node's cached map. A node that was cut off had missed a migration, and the directory then saw a change since the start of the deploy.

**Fix.** `Client::describe_deploy` asks a node whose map the directory has just confirmed. `timeline turns` takes its class names from it too. It uses two requests that earlier releases have.

**Test.** `deploy_expects_no_version_from_a_node_that_is_cut_off_from_the_directory`.
