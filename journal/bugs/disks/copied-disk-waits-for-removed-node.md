# A copied disk waited forever for a removed node

Found by the `replication` tester, a model, with `copied_disk_waits_for_removed_node`.

**Symptom.** Node 6 was dead, and node 1 restarted on an exact copy of its directory. The drain of node 6 never ended, and a
timeline with five replicas stayed without node 1's vote.

**Cause.** A copied replica drops every message until all members of its stored membership have checked its disk. That included
the entry that removed node 6.

**Fix.** With each periodic inquiry, such a replica asks the other voters for their committed membership, and then awaits only
the members of the latest. It still acknowledges nothing before that, and its survey keeps it from voting until it has caught up.

**Test.** `copied_disk_stops_waiting_for_a_voter_that_was_removed` in `crates/replication/tests/cluster/disks.rs` failed before
the change.
