# Pruning the archive blocked the reads of a timeline

The `operator4` tester, a model, found it. The script is `backup/pruned_archive_blocks_reads`.

**Symptom.** After the oldest objects were deleted, `record OBJECT` printed nothing and failed, and a follower kept getting `timeline_unavailable` instead of `record_expired`.

**Cause.** A node caches its last listing. It listed again after a miss, but not after an error.

**Fix.** An error with the cached listing counts as a miss.

**Cost.** An unreachable archive is tried twice before the read fails.

**Test.** `a_lookup_skips_the_objects_that_were_deleted_after_its_listing` failed before the fix.
