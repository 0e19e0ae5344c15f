# A restored node waited for the members of the old cluster

Found by the `storage` tester, a model, with `restored_node_waits_for_old_members` and its variant `--nodes=2`. The
[check by known members](../disks/old-disk-leads-after-growth.md) had introduced it.

**Symptom.** A backup was restored on one or two of the old hosts, over their configuration directories. The nodes served nothing, and
their logs asked for a node of the old cluster. Three nodes served, and kept dialing the old members.

**Cause.** `known-members.json` stayed from the old cluster, and named no cluster.

**Fix.** Each entry has the cluster id, and a node ignores and empties the file of another cluster. A file of an earlier release gets the
id before the data directory is created or upgraded. So one without an id, beside data of the current format, is foreign too.

**Rejected.** `restore` could write an empty file to replace the old one. But a later copy of `nodes/ID` would then erase the
evidence against an old disk.

**What remains.** A file without an id beside an empty data directory is trusted, as in 0.2.0.

**Test.** `a_restored_node_ignores_the_known_members_of_the_old_cluster` in `crates/cli/tests/end_to_end/backup.rs` failed before the change.
