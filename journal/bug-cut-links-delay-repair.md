# Cut links delay the repair of a dead node

Open. A model found it while it reproduced [a blocked repair](bug-move-waits-for-cut-link.md). Script: `history/cut_links_delay_repair`.

**Symptom.** Of 7 nodes, 4 and 5 were cut off from 2, 3 and 7, and node 6 was killed. With a `repair_delay` of 3 s, it was declared dead after 31 s
in three runs of three, and after 4 s without the cuts.

**Probable cause,** from reading. `find_dead_nodes` in `directory/src/leader/health.rs` counts each reported node as unreachable until it answers a ping. Peers across a
cut link report it again, so the leader assumes a mass failure, which has ten times the delay.

**Suggested fix,** not tried. Count only the nodes that have left a ping unanswered.
