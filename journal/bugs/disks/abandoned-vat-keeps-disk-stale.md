# A vat that only an abandoned history had kept its disk stale

**Finder:** an independent tester, a model. **Script:** `open/upgrade/node_stays_stale_after_missed_rollback`.

**Symptom.** A node missed an accepted rollback, and had replicas of vats that were created after the copies. Its disk stayed `stale`, and its `/ready` 503.

**Cause.** A disk is trusted again when each withheld replica is replaced or removed. No leader replaces a replica of a vat that the new history lacks, and a removal needs a later generation in the map.

**Fix.** Once its map is verified, the node releases each abandoned replica that the map does not assign to it. The replica never votes again, and a salvage can still read it.

A tombstone was rejected, because the new history uses the same timeline ids again, and a tombstone keeps a node from founding one.

**Test.** `node_that_missed_a_rollback_discards_its_later_map` now requires a trusted disk. It then creates vats with those ids, and reads them without another node.
