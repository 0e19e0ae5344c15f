# The return of a missing disk lost the vats that were created meanwhile

The `disks8` tester, a model, found it while testing [the check of a copy beside an empty disk](empty-disk-confirms-old-copy.md). The script is `replication/returned_disk_loses_new_vats`.

**Symptom.** Node 1 ran on an empty directory, and node 2 on an unverifiable old copy. When node 1's directory was put back, 20 or 21 of 60 new vats were lost, in 3 of 3 runs. 0.2.0 failed too.

**Cause.** A copy keeps its registration, so placement used both nodes together. The return discarded node 1's new replicas, and refuted node 2's.

**Fix.** While a live node is recovering, the directory's leader asks all nodes for their status each second. It marks a node that is missing from a lost timeline as recovering, until that node
misses no timeline. After a registration, it grants no spare until one such survey has ended. No message changed.

**Rejected.** A copy that refuses new replicas does not help, since the vat would commit on the empty disk and a third node. Avoiding every recovering node misses two copies that one disk refutes.

**Cost.** A status survey per second during each disk replacement, and a pause of grants for the first.

**Limit.** A copy that starts after the empty disk is found only by the next survey. A vat that is placed on both in that second can still be lost at the return, and then needs a salvage. That was not reproduced.

**Test.** `vats_that_were_created_beside_an_unverifiable_copy_survive_the_return_of_the_missing_disk` in `crates/directory/tests/cluster/disks.rs` fails without the fix.

**Superseded.** [One disk state](../../decisions/disks/disk-state.md) has since replaced these checks, and `vatline node accept-rollback` ends the outages.
