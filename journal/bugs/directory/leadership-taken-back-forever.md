# Two nodes took back one leadership forever

At 54b85984, `vatline-simulator --live-queries --seed 50` ended with the directory's followers 6 entries behind their leader. That looked like a fault of replication,
but the trace showed followers that kept up with a directory that never stopped writing: nodes 7 and 10 each asked once a second to be the preferred leader of timeline 21.

Node 7 had isolated a dominant timeline and passed that leadership to node 10, which did the same 2 s later. When both had cooled, both took it back. A node forgot a
leadership only if the map still preferred it at its next load window, and the other node's command always came first.

A node now forgets a leadership when the directory has executed its command. The first versions of the test passed without the fix. The one that fails has 5 nodes that
start at different times, and two timelines that cool together.
