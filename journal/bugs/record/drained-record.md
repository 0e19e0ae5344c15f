# Draining a timeline's nodes in turn lost its record

**Found by** the `clients` tester, a model: `clients/drains_lose_turns_without_archive`. The documents had admitted it.

**Symptom.** After three drains, each of which said that the data directory could be deleted, a follower got `record_expired`.

**Cause.** A move copies no turns, and readers skip removed nodes.

**Fix.** `node drain` copies the node's segments whole to the active nodes with the smallest records, before the drain and again after
the node's last checkpoint. They expire there in order of age with the recipient's own. Appending the turns to the recipient's growing
segment was rejected without a trial, because old turns would then outlast newer ones. For a dead node, the
command says to keep the data directory. Other failures of the copy needed [a later fix](drain-removes-node-without-copy.md).

**Cost.** The record passes through the command, and a drain can wait one checkpoint interval. The recipient may already have some of
the turns, so the number of their copies can fall, though not to zero.

**Tests.** `turns_outlast_the_drains_of_all_nodes_that_committed_them`, which failed before, and
`adopted_segments_are_read_after_a_restart_and_expire_in_order_of_age`. The script passed three times.
