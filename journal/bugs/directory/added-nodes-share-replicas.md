# `node add` gave each node of a new host a failure domain of its own

Found by the `operator` tester, a model, with `added_nodes_of_one_host_share_replicas`.

**Symptom.** A cluster of three hosts got a fourth with three nodes. 12 of 30 vats had two replicas there, and stopped with that host.

**Cause.** The first node of a host got the empty label, and the next ones copied it. `cluster init` uses the host's name.

**Fix.** Both commands take the default from `get_default_domain`.

Nodes that already had the empty label, and those that change their host, were [fixed later](failure-domains-not-restored.md).

**Test.** `added_nodes_share_the_domain_of_their_host_from_the_third_host_on` in `crates/cli/src/commands/node_membership.rs` failed before the change.
