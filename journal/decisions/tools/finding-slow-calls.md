# Finding a slow call

**Problem.** [Phase times](phase-times.md) were only in metrics and in the benchmark. A `slow call` line and `console` output could not be matched with the record.

| Decision | Alternative, not built | Why |
|---|---|---|
| The Methods page fetches the histograms while it is open, and the browser subtracts a baseline | A sliding window in the overview's sampler | Every viewer would fetch up to 256 histograms from each node in each sample |
| A conflict is a call that waited for locks or used a stream | Count refused attempts | The timer already has that, whatever the retry mechanism is. It also counts a repeat that waited for its first copy |
| A method that throws gets a series | Only one that returns | A method that always fails must be in the ranking. A thrown error proves that the name exists |
| Logs have the call's id, with tokens redacted | A hash of it | The record is searched by id. An id grants nothing without the token and the arguments |
| A handler's id is that of its message and dead letter | The id of the sending call | That would add up to a whole idempotency key to each stored message, and change its format. So a dead letter still does not lead to its sender |
| Leaders count each row's conflicts per second | Differences of totals in the console | Nodes report only their top cells, so old totals could hide a new hot object altogether |
| Each node stores the time of the last backup | A row in the directory | It needs no consensus: the alert takes the maximum over the nodes |

**False statements of the console.**

| Statement | Cause |
|---|---|
| "No answer from" a healthy node | The list added all replicas of a vat without a leader. It now names the vat |
| "No failed message is waiting" | The text ignored a missing vat and the page's cursor |
| A hot row `98/ (messages)` opened the root | The lock of an outbox belongs to no object |
| "Commit time" | A turn's time is the start of its execution |
| A mistyped id "has been destroyed" | That follows only from a valid token |
| No transaction for an id and an object that it changed | Only the target's vat has the id. The search now continues in all vats, and filters the whole transactions |
