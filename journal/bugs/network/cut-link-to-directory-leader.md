# One cut link stopped the creation of vats, and got a healthy node declared dead

Found by the `replication` tester with `cut_link_to_directory_leader`, and by the `history` tester with
`one_cut_link_stops_the_creation_of_vats`. Both are models.

**Symptom.** A node that could not reach the directory's leader created no vat once its spares were gone. After `repair_delay` it was `dead`.

**Cause.** Only the transaction layer's messages took detours. The leader's own suspicion and its direct pings sufficed for `dead`.

**Fix.** The directory layer reports each node that leaves a command, question, ping or check of spares unanswered for 200 ms (`silent_nodes.rs`).
The router then runs its usual trial through a replica of the directory. While a detour exists, the node sends every directory message
along it, and the far end answers the same way. So the fix also covers `status`, `locate`, deploys and the registration of disks.

Detours alone still failed on three nodes: a node never sent a command to a leader that it suspected. It now follows a replica's redirect regardless.

Across a cut link, the two ends keep reporting each other, with an ever longer duration. Two seconds of lost pings, as when the detour's relay
fails, would then have meant `dead`. The delay now counts from the node's last answer at the earliest.

**Rejected.** Letting followers forward commands leaves pings, surveys and the confirmation of spares on the cut link.

**Cost.** A new kind of peer message. A silent node is sent up to five direct checks and one detoured check per second by each node that waits for it.
Replication takes no detours, so a follower whose link to its leader is cut stays behind until the link returns.

A move to such a node waited as long, which was [fixed later](../directory/move-waits-for-cut-link.md).

**Test.** `cut_link_to_the_directory_leader_stops_no_creation_and_gets_no_node_declared_dead` (simulator), for cuts in one and both directions.
