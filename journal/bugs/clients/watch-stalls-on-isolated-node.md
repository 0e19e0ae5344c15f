# HTTP watches kept old values on a node that was cut off from its peers

**Finder:** an independent tester, a model. **Script:** `open/reports/browser_watch_stalls_on_isolated_node`.

**Symptom:** a browser got heartbeats and no value for as long as the partition lasted, although its other URLs worked.

**Cause:** the node waited out every retryable error, and the client left a node only after silence or a failure.

**Fix:** a response ends when the timeline of a watch that has had a result has been unavailable for 5 s. The browser client also moves when first values are missing
for 4 s, since it may have arrived at such a node. A first version also counted timeouts, and then ended a response on a node that was only loaded.

**Test:** `response_ends_when_its_node_reaches_no_leader`, and "watches leave a node that sends only heartbeats" in `browser-links.test.ts`.

**Cost and limits:** while a watched vat is unavailable everywhere, a browser repeats all its queries about every 8 s or less often, and a response of `/v1/watch` ends.
