# A leader at its limit for live queries stopped the watches that it had accepted

**Finder:** an independent tester, a model. **Script:** `open/clients/full_leader_stalls_established_watches`.

**Symptom:** a watch kept an old value without an error, while queries returned the new one.

**Cause:** each value needs a new request, and the leader refused every request at the limit. The clients hide refusals after the first value.

**Fix:** only a new watch is refused. A request with a digest, or for an existing subscription, can use a reserve of a quarter of the limit. A subscription that
finds no room is polled: it ends with its execution, and a request with the current digest is refused with a delay of 1 s. So the reserve cannot be occupied for good.
After an interruption, a watch that has had a value sends `ResultDigest::UNKNOWN` instead of no digest, which earlier nodes also answer promptly.

**Test:** `full_leader_refuses_only_new_watches`. Its first version passed without the fix, because the subscriptions expire after 20 to 30 s and it waited for that.

**Cost and limits:** a watch on `/v1/watches` always counts as established, because the node cannot tell. A client of an earlier release whose subscription was lost in a failover is
refused as a new watch while the new leader is full.
