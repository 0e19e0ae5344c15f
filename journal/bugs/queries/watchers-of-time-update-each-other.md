# Watchers of a query that read the time updated each other for ever

**Finder:** an independent tester, a model. **Script:** `open/clients/watchers_of_time_update_each_other`.

**Symptom:** three readers that took 100 ms for each value got about 30 values a second without any write.

**Cause:** a request with an outdated digest started an execution, whose new time outdated the digests of the others.

**Fix:** an execution that only serves such late readers replays the time and the seed of the last result. If its result differs, a change has happened, and the query runs
again with new ones. Holding the late requests instead would be wrong, since the last execution may have seen a change that was never reported.

**Test:** "a late reader of a watch gets the result that the others have" in `client.test.ts`.
