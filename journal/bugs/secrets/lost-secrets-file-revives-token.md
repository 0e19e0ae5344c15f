# One lost secrets file made a replaced token commit again

**Finder:** the `operator7` tester, a model. **Script:** `backup/lost_secrets_file_revives_token`.

**Symptom.** Node 3 missed a `rotate token`, and node 2 later lost `secrets-2.json`. Without node 1, they committed a call with the old token and gave the new one a 403.

**Cause.** A rotation counts on a majority of each timeline to keep its version. Only that file had the version, so node 2 fell back to `[security]`, while its replicas kept their votes.

**Fix.** The node writes the version to its data directory, after the secrets and before it confirms the rotation, and at each start. While its secrets are older, it exchanges no
frame of replication, runs no call or query, and confirms neither its own secrets nor a peer's. It still fetches secrets and accepts them from the operator.

**Rejected.** A second copy of the secrets would need no peer, but would put the keys into every snapshot of the data volume. Refusing to start would break the recovery from peers.

**Cost.** One more synced file for each version. Such a node counts as down until it reaches a peer with that version.

**Limit.** A node that loses the file before its first start on this release [has no record](secrets-lost-at-upgrade.md). Nor has one whose data directory is lost or rolled back too, which is then an empty or old disk.

**Tests.** The two named `..._that_lost_its_secrets_...` in `end_to_end/rotation/hosts.rs` fail without the fix. They also run each remedy.
