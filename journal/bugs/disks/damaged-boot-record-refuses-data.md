# A node refused its current data after its boot record was damaged

**Finder:** the `breakdir4` tester, a model. **Script:** `clients/damaged_boot_record_refuses_current_data`.

**Symptom:** a single node started with an empty `boot.json`, and was killed before its log's first sync. Later starts said that it had run on another copy.

**Cause:** the new record named branch 0, and [the witness](rollbacks-that-passed-the-witness.md) kept the lost branch id until that sync.

**Fix:** a log without a record takes the witness's branch, if it is long enough to pass.

**Test:** `start_that_replaces_the_boot_record_and_syncs_nothing_causes_no_refusal`, seen to fail without the fix.

**Rejected:** storing that the branch is unknown would let such a log pass every later witness. So the ids of its ancestors stay lost. A return to a
former machine, whose witness names one of them, is then refused until that file is deleted. In one run, that deletion lost nothing.
