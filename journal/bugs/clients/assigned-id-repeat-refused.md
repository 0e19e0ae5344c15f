# A repeat with an assigned id was refused, and the call committed

**Finder:** the `gateway` tester, a model. **Script:** `access/assigned_id_repeat_is_refused_but_commits`.

**Symptom:** an HTTP call without an id got 504. Its repeat with the id of that answer got 503 from the same node, and the call then committed.

**Cause:** the first copy had a numbered id. The repeat had its sealed text, which the client took for a key that it had never sent. So
[the rule for repeats](repeat-reported-as-refused.md) did not apply.

**Fix:** in both clients, an id that starts with `vth1_` counts as proposed, like a numbered one.

**Cost:** a call with such an id waits for its timeout during an outage, or if its token is invalid.

**Tests:** `a_repeat_is_not_refused_after_its_token_was_replaced`, and "a repeat with an id that the HTTP API has assigned is not refused" in
`routing.test.ts`. Both failed before the fix.
