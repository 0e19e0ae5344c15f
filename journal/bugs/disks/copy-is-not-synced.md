# A power loss after an accepted copy destroyed the cluster

- **Finder:** an independent tester, a model. Release 0.4.0 has it too.
- **Script:** `power_loss_after_accepted_copies_loses_commits`, which needs loop devices.

## Symptom

Data directories were moved with `cp -a`, accepted, and committed 20 calls. After a power loss within the kernel's 30 s of writeback, files such as `identity` were empty on every node, and all vats were lost.

## Cause

`cp`, `scp` and `rsync` sync nothing, and a node synced only the files that it wrote itself. Later commits depend on the others too.

## Fix

A start that finds any sign of a copy first syncs every file and directory of the data directory, and its parent. The sign remains until the disk is trusted, so a crash in between repeats it.
The first version followed symbolic links, so a cycle stopped the node (`symbolic_link_stops_copied_node`). The test now has one.
`syncfs` would be one call, but waits for every other writer of the file system.

## Test

`a_node_syncs_every_file_of_a_copy_before_it_is_accepted` logs the node's syncs, and failed without the fix.

## Cost

The first start on a copy waits until the copy is on the disk.
