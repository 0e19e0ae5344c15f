# HTTP watches held results, their JSON and threads outside every limit

**Finder:** an independent tester, a model. **Script:** `open/clients/watches_of_large_result_exceed_memory`,
`open/clients/watches_block_large_http_responses`, `open/reports/watch_results_exceed_memory_limit`.

**Symptom:** one request took a node to three times its budget; 1,000 large results took all blocking threads, so that large queries got no answer.

**Cause:** every watch of a response converted its result at once, and a conversion held a thread or the whole text until the client had read it. Each feed also kept its
last result.

**Fix:** a response converts one result at a time with `JsonChunks`, which can be suspended and so holds one chunk and no thread. Large responses of calls and queries
use it too. A node-wide permit for conversions was rejected, because a few slow readers could have held it.

A feed drops a result when its watches have seen it. Until then the result counts toward a sixteenth of the budget. A feed without room drops it, waits for its turn and
repeats the query, and a result that nobody has taken for 2 s gives way to such feeds. The peaks of the two memory scripts are 90 and 64 MiB.
The turns of all feeds in one queue were a [regression](../clients/slow-client-delays-other-watches.md).

**Test:** `equal_watches_of_a_large_result_share_its_memory`, `distinct_results_that_exceed_the_memory_all_arrive` and `unread_results_hold_no_threads`, which failed before the
fix, and `chunks_are_bounded_and_equal_the_stream`.

**Cost and limits:** a call's or query's result above 256 KiB is always converted twice, once for its length. The one encoded result that each connection is writing is bounded only by the
write timeouts, as for a query.
