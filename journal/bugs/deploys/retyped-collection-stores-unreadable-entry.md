# A retyped collection stored an entry that it then refused to read

**Finder:** an independent tester, a model. **Script:** `open/applications/retyped_collection_stores_unreadable_entry`.

**Symptom:** `Read | Write` was committed to a map of a numeric enum, and each later `scan` aborted.

**Cause:** such a collection checked reads and not writes, and the check was stricter than TypeScript.

**Fix:** it checks writes in the same way. A stored value can be a combination of an enum's bits, except in the check of a changed type, where that could be a removed member. It can also refer to an object of a removed class.

**Test:** `a_retyped_collection_reads_each_entry_that_it_has_stored` (engine) failed before.

**Cost:** a write to such a collection decodes and checks its entry. Other collections do no more work.
