# A node's first upload went to the mount point of a missing volume

It was the limit of [an earlier fix](unmounted-archive-passes-as-empty.md). The `record3` fixer, a model, confirmed it with the test below.

**Symptom and cause.** A new node, or one with a new disk, created its marker wherever the path led. It uploaded there, deleted its spool, and
showed readers an archive without the other nodes' turns. A vat whose replicas were all on such nodes had a gap.

**Fix.** A node without a marker leaves a file with its id under `markers/members/`. It creates the marker, uploads and reads only once it sees the files of
a majority of the active and draining members. Mounting the volume is then the whole remedy.

**Rejected.** Requiring one other node's file fails for several nodes on one machine. Requiring that the location exists fails if it is the mount point itself.

**Limit.** If one machine has a majority of the nodes, and none of them has seen the volume, they cannot tell it from a new location. [A later fix](majority-host-uploads-to-mount-point.md) limits that to a single host.

**Cost.** The directory is created when a node starts, not at its first upload. The first upload waits until a majority has the location. Nodes that each had a
directory of their own, against the documentation, now report a failing archive.

**Test.** `the_first_upload_of_a_node_waits_for_the_shared_volume`, which also applies the remedy.
