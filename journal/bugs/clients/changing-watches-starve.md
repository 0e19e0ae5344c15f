# A page that kept changing its watches, or got 429, got no values

**Finder:** an independent tester, a model. **Script:** `open/reports/changing_watches_starve_on_slow_link`; the 429 was found by reading.

**Symptom:** with a round trip of 300 ms and four changes a second, no watch got a value. A replacement that the node refused stopped the established watches without an error.

**Cause:** the client aborted its request 250 ms after the start, whether or not it had answered, and had no other source of values.

**Fix:** a request is replaced only when its remaining watches have answered, or none has for 4 s. A watch that has missed its answer is not awaited for the next 8 s or
more, so that a lost vat does not hold up the others. While nodes refuse the request, the established watches are polled with queries.

Keeping the old request beside the new one was rejected. Their values cannot be ordered, and the node would count each watch twice.

Since the listener supports half-closed connections, a node noticed a closed one only at its second heartbeat, so replaced requests filled its limit. A response now
writes comments at doubling intervals from 10 ms once its socket has input.

**Test:** the first two tests of `browser-links.test.ts`, and `closed_connection_returns_the_room_of_its_watches`.

**Cost and limits:** a new watch can wait up to 4 s for the first values of others. While a page changes its watches without a pause, one whose query takes over 4 s can still miss
its answers.
