# A move waited for as long as the link from its leader to a destination was cut

Known from the note of `cut_link_to_directory_leader`. A model wrote `replication/move_waits_for_cut_link`.

**Cause.** Replication takes no detours, so the destination got no snapshot. It was rightly not declared dead.

**Fix.** When a move and the suspicion of its destination have lasted 2 s, the leader pings that node. Pings take detours, so an answer shows that only the link
is cut. The leader then transfers the timeline to a random voter, which continues the move. A dead destination causes no transfer.

The note proposed to hold the leadership there until the move has ended. That proved needless: a leadership does not return during a snapshot, and each other step is durable.

**Rejected.** Heartbeats and snapshots on detours would hide cut links from the elections, and send whole vats through a replica of the directory.

**A destination that no voter reaches** kept the command waiting without end (`history/move_to_node_cut_from_voters`). The status now lists it under `blocked_moves`, and a
command fails if it finds the same entry twice, 30 s apart. The move itself continues when a link returns, and another can replace it. A repair [chooses another
node by itself](repair-keeps-blocked-destination.md). Test: `status_names_a_destination_that_no_replica_reaches`.

**Remains.** When the leadership returns, the new replica stays behind until the link does, like any follower across a cut link. A destination that answers pings while it is cut off
from all voters, or is not yet ready, makes the leadership change every few seconds until that ends.

**Test.** `move_ends_although_the_link_from_the_leader_to_a_destination_is_cut` (simulator), for cuts in one and both directions, failed before.
