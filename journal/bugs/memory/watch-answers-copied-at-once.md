# One change copied a large result into the buffers of all its watchers

**Finder:** an independent tester, a model. **Script:** `open/clients/update_of_many_watchers_exceeds_memory`.

**Symptom:** 250 watchers of 6 MB took a leader to 1.5 GiB with a budget of 1 GiB.

**Cause:** the transport copied each answer at once, and enforced `max_client_buffer_bytes` at its next sweep.

**Fix:** a result above 4 KiB waits, shared by its digest, until it fits into half of the free buffer room. The first one goes after 1 s in any case, so that the
limit disconnects clients that do not read. When the distinct waiting results exceed half of the limit, further requests are interrupted. The script's peak is 331 MiB.
The single queue was a [regression](../clients/slow-client-delays-other-watches.md), and is now one for each connection.

**Test:** `watch_results_wait_for_room_and_all_arrive`.

**Cost and limits:** such a result can wait 2 ms for the next pass, which visits every connection.
