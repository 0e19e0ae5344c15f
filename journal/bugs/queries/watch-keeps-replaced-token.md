# A watch kept a replaced token in its result

**Finder:** an independent tester, a model. **Script:** `open/clients/watch_keeps_replaced_token`.

**Symptom:** after `rotate token`, a query returned the new token and a watch never did.

**Cause:** the digest covered the result with references, and the node added the tokens afterwards.

**Fix:** a subscription belongs to one token key, and digests the exported result. A change of the keys ends all subscriptions, so that each request is verified again.
The export also happens once for all watchers, where it had copied the result for each.

**Test:** `watch_delivers_a_replaced_token_of_its_result`, which failed before the fix.

**Cost and limits:** each step of a rotation repeats all live queries once. The digest of a result with references differs from that of release 0.4.0, so a watcher can get an
equal value once when its leader changes during the upgrade.
