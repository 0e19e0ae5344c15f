# A task worker hung when its token was replaced during a call

**Finder:** an independent tester, a model, by reading. There is no script.

**Symptom:** `consumeTasks` neither claimed tasks nor rejected.

**Cause:** once a copy of a call may have arrived, the Node.js client reports the refusal of its token as a timeout. The worker repeats a timeout for ever, and meanwhile does not read its watch.

**Fix:** after each timeout the worker takes one value of a new watch, and rejects if that is refused with `invalid_reference`.

**Test:** `a worker whose token is replaced during a claim rejects`, with a mock of the client, which failed before.
