# A shard that was deleted and added again stopped the creation of vats

**Finder:** an independent tester, a model. **Script:** `open/review/recreated_shard_stops_vat_creation`.

**Symptom.** After the shard count went down and up, `status` listed lost spares, and no vat was ever created again.

**Cause.** A host announces a higher count when the map has a disk for each added shard. The map still had that of the deleted shard, so new spares named it as a founder.

**Fix.** The first shard learns the incarnation of each added shard from a handshake, and announces the count only when the map has exactly those disks. That also covers a shard that the map still lists as running. No format changes.

**Not done.** A cluster that 0.4.0 has already left in that state still needs a salvage.

**Test.** `recreated_shard_gets_no_vat_before_its_new_disk_is_registered` (simulator).
