# A drained node fetched each new cluster key

**Finder:** an independent tester, a model. **Script:** `open/access/drained_node_receives_new_cluster_key`.

**Symptom:** after `node drain 4` and `rotate cluster-key`, the decommissioned machine had the new key in its secrets file.

**Cause:** a node passed the secrets to any peer with a certificate.

**Fix:** the signed document names the nodes that had left when it was signed, and no node passes it to those. The command writes no file for them either.

**Rejected:** checking the sender's own map, which is behind on a node that has missed the drain or lost its disk.

**Also fixed:** a node asked each announcer only once, so one dropped frame left it with old secrets. It now repeats the request every second.

**Tests:** `a_drained_node_gets_no_later_secrets`, which failed before, and `a_request_is_repeated_until_the_node_has_the_announced_version`.

**Cost and limits:** after a rotation, a drained node that a load balancer still uses answers 503 to new tokens. The document has one more JSON field, which release 0.4.0 ignores, so its nodes
still pass the secrets on. The drained node's certificate stays a peer's until `rotate certificates`, which a leaked host needs as before.
