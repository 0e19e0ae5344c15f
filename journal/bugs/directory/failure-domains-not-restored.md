# Vats kept two replicas in one failure domain

Found by the `replication` tester with `failure_domains_not_restored`, and by the `followup` tester with
`grown_cluster_keeps_majority_on_one_host` and `readdressed_node_keeps_old_failure_domain`. Both are models.

**Symptom.** After a third domain returned or was added, timelines stayed on a, b, b, and a rolling restart by domain stopped them.
A cluster that was founded on one host kept 9 to 12 of 12 majorities there. A node that moved to another's host kept its old domain.

**Cause.** The domain rule applied only when a set of nodes was built. `update_copysets` kept every complete copyset, other timelines
were replanned only if a node had to leave, and the directory shrank by `truncate`. A default label was computed once, by the command.

**Fix.** `Domains::find_violation` is the one rule, for manual moves, copysets and goals. Each plan removes the offending nodes and refills
the sets. A new directory leader plans if it finds a violation, which corrects what 0.2.0 left.

The directory also maintains default labels. From three hosts on, it labels the unlabelled nodes that share a host. A label that is the name of
the node's host follows a change of address. Explicit labels never change: a test cluster may have several on one host.

**Rejected.** Treating an empty label as the host inside `Domains` is shorter, but changes the founding map, which a node with an empty disk
must derive exactly as its cluster once did.

**Cost.** The first node of a third domain is given a replica of every vat, as it would be at founding. Further nodes of that domain used to take only
three copysets each; `replace_busier_domain_member` now gives each an even share. A manually moved timeline can be moved for its domains.
`status` has no list of violations, since each one that can be corrected is now a move.

**Tests.** In `crates/directory/src/planning/tests.rs`, these failed before the change: `timelines_span_a_failure_domain_that_has_returned`,
`the_directory_spans_the_failure_domains_after_it_has_shrunk`, `the_founding_host_becomes_one_failure_domain_when_the_cluster_has_three_hosts` and
`a_default_failure_domain_follows_the_host_and_an_explicit_one_does_not`.
