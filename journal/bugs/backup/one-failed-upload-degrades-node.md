# One failed upload degraded a node whose uploads succeeded again

**Found by** an independent tester, a model: `one_failed_upload_degrades_node`. It was in no release.

**Symptom.** With `upload_interval = "10s"`, a node was degraded for `stalled_uploads` 6 to 12 s after its only failure, and lost its leaderships.

**Cause.** The stall lasted until the spool files from before the failure were gone, and a follower's runs wait there for two intervals.

**Fix.** A successful upload ends the stall. Only after a second failure with those files does it last until they are gone, so a node with a run that always fails does not alternate between both states.

**Limit.** Two separate failures within those two intervals count as one stall.

**Test.** `a_successful_retry_ends_the_stall_although_a_follower_run_waits` failed before.
