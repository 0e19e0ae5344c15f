# A search by id omitted a call that had left the nodes

**Found by** the `breakcore3` tester, a model, as the rest of [an earlier fix](record-search-by-id.md). Script: `clients/search_by_id_hides_expired_turns`, also with `--isolated-seed`.

**Symptom.** `record --id order-1 --since 1h` listed one of two calls, with exit status 0.

**Causes.** The search never looked for gaps, although the command promises to fail if the record lacks turns after `--since`. And its scan of the archive ended at the turn
count of the first replica that answered, and covered the vats in any node's map. A seed that was cut off named itself first, and so hid all later turns.

**Fix.** The scans take their timelines and their ends from the confirmed end that the search has already found. With `--since`, a gap makes the result incomplete. Without an archive
the scans look only for gaps, with an empty period, which a node answers from its list of extents.

**Cost.** `--id` with `--since` and no target now sends at least one request for each vat that has turns, also without an archive. That was not measured on a large cluster.

**Tests.** `the_record_stays_within_its_bound_and_refuses_an_older_cursor` and `a_stale_replica_does_not_end_the_search_of_the_archive`.
