# Cut links delay the repair of a dead node

A model found it while it reproduced [a blocked repair](move-waits-for-cut-link.md). Script: `history/cut_links_delay_repair`.

**Symptom.** Of 7 nodes, 4 and 5 were cut off from 2, 3 and 7, and node 6 was killed. With a `repair_delay` of 3 s, it was declared dead after 31 s
in three runs of three, and after 4 s without the cuts.

**Cause.** `find_dead_nodes` in `directory/src/leader/health.rs` counted each reported node as unreachable until it answered a ping. Peers across a
cut link report it again, so the leader assumed a mass failure, which has ten times the delay.

**Fix.** Only a node that has left a ping unanswered counts. A mass failure is therefore noticed up to 500 ms later.

**Test.** `cut_links_between_other_nodes_do_not_delay_the_repair_of_a_dead_node` fails without the fix. With it, the script waited 4 s in three runs of three.
