# Open: a rolled-back block device loses commits while its witnesses are down

The documents had admitted it (K22). A model wrote `replication/rolled_back_device_loses_commit`.

**Symptom.** A commit is on nodes 1 and 2. Node 2's device returns to its state before the write, and node 1 stays down. Nodes 2 and 3
elect a log without the commit.

**Why no fix exists.** Take a second run, in which all nodes lose power just before the write and node 1 never returns. Nodes 2 and 3
have the same bytes and receive the same messages in both runs. The second run has lost one replica of three, so they must serve, and
therefore they do in the first. A further witness, such as the directory or a second local device, would have to sync before every
acknowledgement. It is a fourth replica, and the argument applies to its absence or rollback too. The same holds for the snapshots of
two devices that form an old majority while all of their former peers are down.

Waiting for every voter after every restart would be safe, but would make the loss of one node during a power loss a lost timeline.

**What is covered.** Any reachable peer that has witnessed later records, a copy of the files, and the loss of
[one block](bug-zeroed-log-sector.md) of the last write. Copies from different times refute each other, and
[keep their data](bug-refuted-disk-discards-only-copy.md) for a salvage.
