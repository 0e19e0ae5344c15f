# A second rollback reinstated a vat that an abandoned deploy had migrated

**Finder:** an independent tester, a model. **Script:** `rollback_misreads_vat_of_abandoned_deploy`.

**Symptom.** A deploy converted dollars to cents as version 2, and a rollback without the vat's node abandoned it. Another version 2 converted dollars to mills. A second `accept-rollback` reinstated the vat, which answered 0.6 dollars instead of 6.

**Cause.** An object names its generation by number, and both histories used the same numbers. The node that had missed the rollback discarded its map, and with it the only trace of its deploy.

**Fix.** That node keeps the deploy's number and nonce until the directory confirms that its history has the deploy, or the disk is trusted again (`directory/src/abandoned_deploy.rs`). Until then the command refuses to reinstate its vats without `--accept-abandoned-deploy`. Only the operator knows whether the two deploys mean the same by a version.

**Cost.** One node value, which 0.4.0 ignores. While the directory has no leader, a deploy that is common to both histories but not the latest needs the option too.

**Limits.** A salvage lists such vats under `abandoned_timelines`, and does not compare the deploys. A node that has discarded its map under 0.4.0 has no such value.

**Test.** `a_second_rollback_reinstates_a_vat_of_an_abandoned_deploy_only_after_a_confirmation`.
