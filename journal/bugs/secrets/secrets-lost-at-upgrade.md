# A secrets file that was lost during the upgrade from 0.2.0 revived a token

**Finder:** an independent tester, a model. **Script:** `open/access/secrets_lost_at_upgrade_revive_token`.

**Symptom:** one node had missed a rotation, and another lost its secrets file during the stop. The two committed a call with the replaced token.

**Cause:** release 0.2.0 did not write the [version file](lost-secrets-file-revives-token.md), and an absent or damaged one counted as version 0.

**Fix:** before it upgrades such a data directory, a node without a secrets file records that its version is uncertain. It does the same for a damaged version file. It then counts as one that
has lost its secrets, until half of the members other than itself have told it their version and it has fetched the highest, or the operator sends it secrets. A rotation is on more than half of the
members, so one of those has it. Data of release 0.1.0, which had no rotation, is recognized by its lack of a record.

**Tests:** `a_node_of_the_second_release_that_lost_its_secrets_waits_until_it_has_them`, which also applies the remedy, and `a_node_without_a_record_of_its_version_waits_for_its_peers`. Both failed before.

**Cost:** a node cannot tell a lost file from a cluster that has never rotated. So the first start after 0.2.0 of such a cluster needs all of up to three nodes, or the remedy that the node logs.

**Limit:** releases 0.3.0 and 0.4.0 wrote no file for version 0, so the loss of both files beside their data still counts as version 0.
