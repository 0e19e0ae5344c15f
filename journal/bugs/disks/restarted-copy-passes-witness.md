# An old copy of a disk passed its witness after 64 starts

The `disks4` tester, a model, found it by reading. The script is `replication/restarted_copy_passes_witness`.

**Symptom.** An old copy starts 70 times while the only peer that has seen its original is down. That peer then no longer refutes it, and the copy's vote loses an acknowledged commit.
That happened in 3 of 3 runs, and not after 5 starts.

**Cause.** `BootHistory` kept the last 64 boots, and ignores a witness of any earlier one.

**Fix.** An incarnation that has been found to be a copy keeps all of its boots.

**Cost.** Such a node stores about 40 more bytes with each start. Other nodes still keep 64 boots, so that a restart loop does not grow their log quadratically.
That includes [a rollback that the node cannot detect](rolled-back-device.md#what-remains-and-why-no-fix-exists), which can already lose a commit at its first start.

**Test.** `copy_is_refuted_after_any_number_of_restarts` fails without the fix.
