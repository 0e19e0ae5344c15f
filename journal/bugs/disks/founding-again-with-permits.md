# Founders that got their permits back started an empty cluster

The documents had admitted it. The `replication` tester, a model, showed it with `k3_founds_again_with_permits`.

**Symptom.** All nodes lost their disks and got `founding.permit` back. They formed a healthy, empty cluster, which answered `aborted`
for a committed call.

**Cause.** Nothing outside the data directory recorded that a permit had been used, and the second cluster had the first one's key.

**Fix.** Three guards:

1. A used permit is renamed to `founding.permit.spent`, which voids any copy.
2. Nodes that are installed again from scratch have exactly the files of a first start, so they do found a cluster. But a cluster without
   a deploy has issued no token, and now answers no question about an outcome.
3. `deploy` refuses a cluster without a deploy if its directory has a `root.token`.

**The remainder.** After a complete reinstallation and a deploy without `root.token`, the empty cluster still accepted the old tokens, as
the `remainders` tester, a model, showed with `reinstalled_cluster_accepts_old_tokens`.

The last 16 bits of an object id are now a founding tag, which each object inherits from the target of the call that creates it, and so
from the root. A node refuses a target whose tag is not its root's. A fixed prefix marks the roots for which that holds, so clusters of
earlier releases accept their tokens as before, and backups need no new field.

Deriving the key from a founding id would be exact, but a key file that was saved before the first deploy would no longer match. A longer
tag would leave fewer than 80 random bits, and a collision of ids overwrites an object. So one reinstallation in 65,536 goes unnoticed by this guard.

**Test.** `permits_that_return_do_not_replace_the_cluster_with_an_empty_one` in `crates/cli/tests/end_to_end/founding.rs` checks all
four, and failed at the first before the change.
