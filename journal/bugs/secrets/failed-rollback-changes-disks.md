# With an outdated cluster directory, `accept-rollback` changed two disks and then failed at a drained node

**Finder:** an independent tester, a model. **Script:** `open/recent/failed_rollback_changes_disks_beside_drained_node`, also with `--salvage`. It was a regression of [an earlier fix](rollback-of-drain-refused-after-rotation.md), and in no release.

**Symptom:** "node=3 has not accepted the rollback", after the other nodes had. After the `allow-salvage` that the error advised, node 3 was a member that committed calls with a replaced token.

**Cause:** a cluster directory without the latest `rotation.json` cannot give the secrets to a drained node, and the command never compared the nodes' versions.

**Fix:** before the search and the first change, `wait_for_common_secrets` requires that the cluster directory has the highest version of any reachable node, or that all of them have it.

**Test:** `a_rollback_changes_no_disk_while_a_drained_node_and_the_cluster_directory_lack_the_latest_secrets`, which failed before.

**Not fixed:** with such a directory and `--without` for the drained node, that node accepts replaced tokens when it returns (`--without` of the script). The command warns of it. No report tells a drained node from a
member that is down, and a refusal would block every rollback without one node once the latest directory is lost.
