# After a deploy with a migration, a recovery refused an intact archive

**Finder:** an independent tester, a model. **Script:** `open/recent/migration_makes_recovery_fail`. It was a regression of the check that a replay ends at its proof, and in no release.

**Symptom.** `restore --until latest` failed with "entries of timeline=1 that the reports of its nodes deny", and named the backup's time as the last restorable one.

**Cause.** The row of retired classes is committed with the clock 0, which is below every cut. If its entry directly followed the proven one, the replay took it for a refutation at the clock 0.

**Fix.** An entry with the clock 0 refutes no proof. The replay applies it as release 0.4.0 does, and the restore drops the row. The next entry with a clock is checked as before.
The write keeps its clock, since existing archives need this rule anyway.

**Test.** `an_entry_without_a_clock_refutes_no_proof`, which failed before.
