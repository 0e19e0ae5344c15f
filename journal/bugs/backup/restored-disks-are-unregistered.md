# An accepted copy of a restored node that had run only briefly could not found its spare vats

- **Finder:** an independent tester, which is a model.
- **Script:** `reproductions/rollback_after_quick_restore_loses_spares`.
- **Symptom:** after `accept-rollback`, the next spare vats were lost timelines for good, so `cluster start` and `backup` failed.
- **Cause:** a restored map had no disks, and each node registered its own after its start. A copy from before that has a new incarnation, which covers only the vats after its registration. The spares that were added in between named no founding disk, and no disk covered them.
- **Fix:** a restore chooses the incarnations itself, so it now writes their registrations into the map. Every later vat names its founding disks, and an accepted copy counts as one.
- **Test:** `an_accepted_copy_of_a_restored_node_that_has_run_briefly_founds_new_vats` (end to end).
- **Cost:** none. Directories that an earlier release has restored still register at their first start.
