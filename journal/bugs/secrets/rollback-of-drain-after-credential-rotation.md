# `accept-rollback` fails while a node runs whose drain `rotate operator-credential` has followed

**Finder:** an independent tester, a model. **Script:** `open/recent/rollback_of_drain_fails_after_credential_rotation`, which still fails, because it expects no manual step. Release 0.4.0 accepts this rollback.

**Symptom:** "the nodes have map_versions={None, Some(4)}; check that they reach each other", although they did.

**Cause:** the drained node [gets no later secrets](drained-node-fetches-secrets.md), so it refuses the command's credential. `wait_for_common_map` discarded that error.

**Change:** the error names the node, its refusal, this cause and the remedy, which is a copy of a member's secrets file. [The manual](../../../docs/rotation.md#a-rollback-that-undoes-a-drain) has it too.

**Test:** `a_rollback_names_the_remedy_for_a_drained_node_that_lacks_the_operator_credential`, which failed before.

**Not fixed:** the manual step. The command cannot reach the node, and its peers would have to give it the secrets before the command knows that it can finish.
