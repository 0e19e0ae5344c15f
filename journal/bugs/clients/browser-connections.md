# The browser client leaked, duplicated and exhausted connections

**Finder:** an independent tester, a model. **Script:** `open/clients/browser_close_leaves_watch_open`,
`open/clients/browser_repeats_request_during_download`, `open/reports/six_tabs_block_browser_calls`, `open/reports/compressing_proxy_blocks_watches`.

**Symptom:** a watch outlived `signal` and `close()`; a download of 5 s timed out beside its two copies; six tabs blocked all calls; no event passed a compressing proxy.

**Cause:** a watch was removed only in its generator's `finally`; copies were scheduled by time alone; a browser's six connections to a host are shared by all tabs; the response
lacked `no-transform`.

**Fix:** listeners remove the watch and abort the request. Each chunk of a response delays the next copy, as does the size of the request. Web Locks give the event streams
of a site four connections to a host, and further clients poll. The response has `Cache-Control: no-store, no-transform`.

**Test:** the last three tests of `browser-links.test.ts`, "eight pages with watches on one URL" in `browser.test.ts`, and `response_ends_when_its_node_reaches_no_leader`.

**Cost and limits:** the fifth tab polls even behind an HTTP/2 proxy. A page on plain HTTP that is not local has no Web Locks, so six such tabs still take all connections. Sharing one
connection among tabs, or HTTP/2 in the node, was not tried.
