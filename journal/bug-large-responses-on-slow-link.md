# Large responses never arrive on a slow link

**Found by** the `clients4` tester, a model. Script: `clients/large_responses_starve_on_slow_link`. It is open.

**Symptom.** A TypeScript client sent 30 queries with results of 3 MB to a node with a budget of 512 MiB. At 10 Mbit/s none was answered in 130 s, and the node closed
370 connections. At 50 Mbit/s all were answered in 21 s.

**Cause.** The node stops reading a client with unread responses, but has already accepted these small requests. Their responses exceed `max_client_buffer_bytes`, so it
closes the connection. The client then repeats all of them at once.

**Why it remains.** No fix was built. The size of a response is unknown before its execution, and keeping all would exceed the budget. The node would have to interrupt the
excess responses and keep the connection, which changes how it sheds every slow reader. The requests end with a timeout, so no answer is wrong.
