# Release 0.2.0 restored a later backup, and corrupted it

**Finder:** the `operator7` tester, a model. **Script:** `backup/old_release_restores_new_backup`.

**Symptom:** the restore succeeded. In 7 of 12 runs the nodes then served wrong totals, and in 4 they crashed.

**Cause:** attempts, branches and timers have new rows, but the manifest kept version 1.

**Fix:** the manifest has version 2, which earlier releases refuse. Version 1 is still read.

**Test:** `damaged_backups_and_wrong_keys_are_refused` fails without the fix.
