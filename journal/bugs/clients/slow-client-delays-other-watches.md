# One slow client delayed the watches of all others

**Finder:** an independent tester, a model. **Script:** `reproductions/slow_client_delays_watches_of_others` (also with `--paused` and `--distinct`),
`reproductions/slow_http_reader_delays_watches_of_others`. Both were regressions of the bounds on watch results, and were never released.

**Symptom:** another client's update took 36 s or did not arrive, and a first value over HTTP took 9 to 12 s with a `timeout_ms` of 3,000.

**Cause:** the transport and the HTTP API each gave their room to the oldest waiting result, even if its reader could not take it.

**Fix:** the transport has a queue for each connection, and serves those with less than 1 MiB of unsent results in turn. When too many distinct results wait, it interrupts
the requests of the connection with the most. When a result has found no room for 1 s, it disconnects the clients with the largest buffers and then copies it. A first version
only disconnected; its test showed that spare capacity could then hide the room for ever.

In the HTTP API, a result without room is dropped, and fetched again only when its watch is read, at most 256 KiB or one result at a time for each response. Those fetches have
their own half of the budget. A first value that waits for it fails after its timeout.

**Test:** `clients_that_do_not_read_do_not_block_the_watch_results_of_another`, `slow_reader_does_not_delay_the_watch_of_another`.

**Cost and limits:** results are dropped from a thirty-second of the budget on. A repeated query keeps its reservation while it runs.
