# A live vat was marked as an abandoned spare

**Found by** the `replication` and `leads` testers, which are models: `replication/k6_live_vat_abandoned` and
`leads/backup_omits_abandoned_vat`.

**Symptom.** Two nodes of a new vat died, and the third started with an empty disk. `status` did not list the vat, drains removed
the nodes with its data, and a backup succeeded without it.

**Cause.** The directory counted every dead or draining host as having no replica, and believed the "absent" of any disk.

**Fix.** `Replicator::is_uncreated` is the one evidence for the directory and for backups: the disk is checked, is no copy, covers
the timeline and has never hosted it. Half of the founders must give it, so that no majority has voted. Reading showed a second
way: a drain checked spares at once, also one that was about to start and be claimed. The check now waits until the pool has given
the spare up, and no leader confirms an abandoned spare. A replica with turns clears a wrong mark of an earlier release, without
a leader. Until one answers, such a stored mark cannot be told from a right one.

**Cost.** An unstarted spare that has lost two of three founders is listed as unavailable, like the vats on the same nodes. A drain
can wait 8 s for a recent grant.

**Tests.** `a_new_vat_with_two_dead_nodes_and_an_empty_disk_is_unavailable_and_not_abandoned`, which failed before, and
`spare_is_abandoned_only_if_half_of_its_founders_have_never_had_it`. Both scripts passed three times.
