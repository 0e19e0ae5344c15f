# The cluster version, and rolling upgrades

## Problem

Nodes of different releases refused each other, and a first start raised the data format. So each upgrade stopped all nodes, and none could be undone.

## When a disk stops being readable by the old release

The directory commits the version, but nodes learn of it at different times. A follower that has not can receive a log entry in the new format, and then be rolled back.

| Option | Verdict |
|---|---|
| Each node raises its file when its map has the version | Has that race |
| Two phases in the map: every node stores the version, and then it becomes active | Not built. A dead node blocks it, and a node with a replaced disk has the race again |
| The version travels ahead of the frames on each connection, and the receiver stores it first | Chosen. One rule covers relays, empty disks and nodes that were down. It costs one comparison per frame, and one sync on the protocol thread per upgrade |

So the survey of `finalize` protects only availability. The core never decides its own version: the driver returns the one that it has stored.

## The test release

| Option | Verdict |
|---|---|
| A Cargo feature | Not built. It compiles the directory, the node and the server again, the ordinary lint run would not see its code, and `cargo nextest run` alone would lack the binary |
| Codec hooks in `ServerOptions`, and a second small binary | Not built. The hooks would exist only for the test, and bypass the gating that a real release uses |
| A variable that only a build with debug assertions reads | Chosen. It adds no compilation, and release builds fold it away |

The weakness is that both releases are one executable. Without the variable its decoders refuse the new forms as an old release would, but the test
cannot find a change that a later release forgets to gate. That needs a run against the previous release's real binary.
