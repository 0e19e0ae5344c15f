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

**What remains.** A complete reinstallation, followed by a deploy from a directory without `root.token`, still gives an empty cluster
that accepts the old tokens. Closing that needs tokens that are bound to a founding id, which was not attempted.

**Test.** `permits_that_return_do_not_replace_the_cluster_with_an_empty_one` in `crates/cli/tests/end_to_end/founding.rs` checks all
three, and failed at the first before the change.
