# Open: an old copy of a disk passes its witness after 64 starts

The `disks4` tester, a model, found it by reading. The script is `replication/restarted_copy_passes_witness`.

**Symptom.** An old copy starts 70 times while the only peer that has seen its original is down. That peer then no longer refutes it, and the copy's vote loses an acknowledged commit.
That happened in 3 of 3 runs, and not after 5 starts.

**Cause.** `BootHistory` keeps the last 64 boots, and ignores a witness of any earlier one.

**Why it is open.** It was found too late to test a fix, and none was tried. An incarnation that has been found to be a copy could keep all of its boots, at about 40 bytes each.
