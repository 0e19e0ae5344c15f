# An accepted rollback made revoked references work again

**Finder:** an independent tester, a model, by reading. **Script:** none; the tests below run real processes.

**Symptom.** After `accept-rollback`, a reference worked again if the rollback had discarded its `replaceRef`, `revoke` or `rotate token --revoke-stored`. A restore closes the cluster for that reason, and the command did not.

**Cause.** Revocations are commits like any other, and only a restore set the closed flag of the map.

**Fix.** The command closes every node before it accepts a disk. The directory may have no leader then, so each node stores the request, counts as closed, and asks the directory to close the map until its own map has that (`directory/src/closing.rs`). The directory obeys once for each id, so a node that returns later does not undo `cluster open`.
It does so if the code of the latest map names `revoke` or `replaceRef`, or if the cluster directory has the marker that such a deploy and `--revoke-stored` write (`cli/src/revocations.rs`). The marker covers a deploy that the rollback itself undoes.

**Rejected.** Closing every cluster. The latest directories cannot be told from copies of an earlier stop, so each move or change of owner would stop an application that cannot revoke anything. Closing by a command after the acceptance leaves a time in which the references work.

**Cost.** An application that can revoke needs `cluster open` after each accepted rollback. One node value and one directory row, which 0.4.0 ignores, and one command between the accepting nodes.

**Limits.** The cluster stays open if the code of the surviving map cannot revoke, and the deploy or the `--revoke-stored` that did was run by 0.4.0 or from another copy of the cluster directory.

**Tests.** `a_rollback_closes_the_cluster_until_the_operator_has_repeated_a_revocation` and `a_rollback_that_undoes_a_drain_lists_the_node_again_and_one_that_undoes_a_revocation_closes_the_cluster`.
