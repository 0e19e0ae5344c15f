# A vat that only an abandoned history had kept its disk stale

**Symptom.** A node missed an accepted rollback, and had replicas of vats that were created after the copies. Its disk stayed `stale`, and its `/ready` 503.

**Cause.** A disk is trusted again when each withheld replica is replaced or removed. No leader replaces a replica of a vat that the new history lacks, and a removal needs a later generation in the map.

**Fix.** Once its map is verified, the node releases each abandoned replica that the map does not assign to it. The replica never votes again, and a salvage can still read it.

A tombstone was rejected, because the new history uses the same timeline ids again, and a tombstone keeps a node from founding one.

**Test.** `a_disk_is_trusted_again_although_only_the_abandoned_history_has_some_of_its_vats` also creates vats with those ids, and reads them without another node.
