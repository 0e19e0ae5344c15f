# Browser calls into an outage or an overload blocked the calls of other vats

**Found by** an independent tester, a model. **Scripts:** `lost_vat_blocks_browser_calls_of_others` and `browser_overload_refuses_calls_of_other_vats`.

**Symptom.** Such a call took its whole timeout. Six of them took all connections of the browser, and large ones took the node's budget for bodies.

**Cause.** A regression of [the fix for refused calls that commit](browser-refuses-committed-call.md). Without `is_first_copy`, a gateway counted each numbered id as proposed, and repeated the call through every refusal.

**Fix.** A gateway treats the numbered id of another process like a key. It reports a refusal at once, but as 504 with the id, which does not deny a commit. It still repeats a call whose own copy may have started.

**Test.** `a_lost_majority_is_never_answered_as_final`.
