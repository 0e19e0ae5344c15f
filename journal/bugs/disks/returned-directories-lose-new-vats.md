# Returning the original data directories emptied new vats

Found by the `replication` tester, a model, with `returned_directories_lose_new_vats` and its variants `--two` and `--old-vats`.

**Symptom.** Three of six nodes started without their volumes, and the application kept creating vats. After the documented return
of the original directories, `status` was clean, some new vats were empty, and their committed calls read `aborted`. With two
nodes, neither set of directories had all vats.

**Cause.** A disk stored the first vat that it covered, and vouched for all later ones, although its node had run on another disk
meanwhile. The directory also gave the temporary disks the majority of new and moved vats.

**Fix.** The map lists each node's disks, with the timeline count at each registration. Coverage comes from the map, and a returned
disk registers again. A new vat is founded only by the disks that were current when it was added. A disk that replaces another is
*recovering* until it has all of its node's replicas, and no grant, plan or manual move gives a timeline a majority of such disks.

**A failed attempt.** Recovery first ended when no replica was *missing*, and a founding vat whose creation waits for a node that is
still down is not. The simulated test passed because it started all empty disks at once; the script did not. The test now starts them in turn.

**What remains.** A timeline that was rebuilt on one temporary disk before the next node lost its volume depends on both. The
remedy now returns one directory at a time, which lets such a timeline move back. While timelines are lost, a cluster with no other
copyset creates no vats.

**Tests.** `vats_that_were_created_while_disks_were_missing_survive_their_return` and
`balancing_moves_no_majority_to_disks_that_replace_missing_ones` in `crates/directory/tests/cluster/disks.rs` failed before the change.
