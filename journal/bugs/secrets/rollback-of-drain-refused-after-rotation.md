# `accept-rollback` failed while a node ran whose drain a rotation had followed

**Finder:** an independent tester, a model. **Script:** `open/recent/rollback_of_drain_is_refused_after_rotation`. It was a regression of [withholding the secrets from drained nodes](drained-node-fetches-secrets.md), and in no release.

**Symptom:** every run failed with "node=3 has not described its disk".

**Cause:** the node knew that its secrets were outdated, got no later ones from its peers, and refused `DescribeDisk`. The command installs the secrets only after its plan.

**Fix:** `DescribeDisk` shows no application data and changes nothing, so it needs no confirmed secrets, like `DescribeReplica`. The node gets the secrets after all checks, and before the acceptance.

**Rejected:** installing the secrets before the plan. A command that then fails would have given them to a drained node. For that reason a search for partial transactions needs
`node allow-salvage` on that node, as its warning says.

**Test:** `a_running_node_whose_drain_a_rotation_has_followed_takes_part_in_the_rollback`, which failed before.

**Not fixed:** after `rotate certificates` such a node has no accepted certificate, so `--without` must name it, and the others must be a majority (`--certificates` of the script).
A certificate for it would have to be issued before the command knows that it can finish.
