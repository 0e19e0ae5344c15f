# A watch with a replaced token got the data of a later error

**Finder:** an independent tester, a model. **Script:** `open/clients/replaced_token_gets_later_error_data`.

**Symptom:** up to 30 s after `rotate token`, a held watch got the message and `data` of an exception, with state that was written after the rotation.

**Cause:** the node checked the key again only for a result, and an abort went to the held requests as it was.

**Fix:** [an earlier fix](../queries/watch-keeps-replaced-token.md) removed the cause: each change of the keys ends all subscriptions, so every client repeats its request, whose token is then refused.

**Test:** `a_watch_with_a_replaced_token_gets_no_later_error`, which fails with the binary of release 0.4.0.
