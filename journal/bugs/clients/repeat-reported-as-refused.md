# A repeat was reported as refused, and the call committed

**Finders:** the `clients` and `access` testers, which are models.

## A new call with the same id

**Script:** `clients/repeat_by_id_is_refused_but_commits`.

**Cause:** whether a copy may have been proposed was a flag of one prepared call. A second one with the same id started without it.

**Fix:** in both clients, all calls with one key and object share a `CallProgress`, which also counts their outstanding copies. A numbered
id that the caller supplies always counts as proposed. A key without an answer is never forgotten: after 100,000 to 200,000 later keys it moves to a
bitmap of 2 MiB, where a collision turns a refusal into a timeout. An HTTP gateway keeps its keys when a rotation replaces its client.

**Tests:** `repeat_by_id_is_not_refused_while_an_earlier_copy_may_commit`, `a_repeat_is_not_refused_after_its_token_was_replaced`, and
"a repeat is not refused while an earlier copy..." in `routing.test.ts`. Each failed before the fix.

**Cost:** such a repeat waits for its timeout during an outage. The Rust client allocates once more for each call.

**Limit:** a client cannot know that another process has sent a key. Treating every key as sent would remove 403, 429 and 503 from all
keyed calls. [A later fix](key-refused-by-other-gateway.md) covers the keys that no leader has looked up.

## A client of 0.1.0

**Script:** `access/k19_old_client_reports_committed_call_as_refused`.

**Cause:** that client takes `invalid_reference` as final, also for the second copy of a call.

**Fix:** once a cluster has replaced a token or retired a key, it refuses the calls of protocol version 1 with the code `timeout`
instead. That client reports this at once if it has sent no other copy, and otherwise repeats the call. A node keeps no replaced salt, so
on such a cluster a mistyped token gets this code too.

**Test:** `a_call_whose_token_was_replaced_gets_no_final_refusal`, which fails with the binary of 0.2.0.
