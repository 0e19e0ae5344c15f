# The time that the plan named for a damaged block could fail

**Finder:** an independent tester, a model. **Script:** `open/recent/last_restorable_time_fails_with_shards`. It remained of [an earlier bug](damaged-block-fails-recovery.md).

**Symptom.** A recovery to the "last restorable time" failed with the same damage, and named a time up to a second earlier.

**Cause.** The plan finds the damage of a block that it reads itself, such as the directory's. It named the point of the whole archive, which can still rise after that object while
another timeline lags. The replay accepts a damaged block only up to the point before its object.

**Fix.** The plan's error names the point before that object. No recovery changes its cut or its result.

**Rejected.** Letting the replay ignore a damaged block after the proven index. It could no longer refute that proof.

**Test.** `the_time_that_a_damaged_block_of_the_directory_names_is_restorable`, which failed before. The script failed 3 of 7 runs before, and none of 10 afterwards.

**Limit, by reading.** Unlike the replay, the plan does not plan its time again, so a call in progress could still extend that cut beyond the point. The second error then names a verified time.
