# A node that was installed again confirmed retired secrets

**Finder:** an independent tester, a model. **Script:** `open/access/reinstalled_peer_confirms_retired_credential`.

**Symptom:** node 3 missed a rotation, node 2 was installed again from its first files, and node 1 was down. The retired credential took a salvage without a permit.

**Cause:** a [confirmation](node-with-outdated-secrets.md) counted each host of a timeline, also one that had forgotten the rotation that counted on it.

**Fix:** a host counts once it holds a replica and has fetched every announced version. Only a leader with a majority gives it a replica, and that leader has the rotation. The rule also applies
to the confirming host itself. If all hosts of a timeline answer, empty ones count, so that a new cluster and the salvage of a cluster whose nodes all run need no permit.

**Test:** `a_reinstalled_node_confirms_no_secrets_while_another_is_missing`, which failed before.

**Cost and limits:** with one host empty and another down, a salvage now needs `node allow-salvage`, as with two hosts down. An answer to a probe has a trailing byte, which release 0.4.0 ignores.
If every host that had a rotation is installed again from older files, no node knows of it.
