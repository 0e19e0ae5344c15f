# The HTTP gateways counted toward `max_client_connections`

**Finder:** the `review` tester, a model. **Script:** `review/http_is_refused_at_binary_client_limit`.

**Symptom:** with a limit of 2 on 3 nodes and no binary client, the third node answered every call with 429.

**Cause:** a gateway connected as an anonymous binary client.

**Fix:** its hello has a credential that is derived from the cluster key, and that only exempts it from the limit. With a key that the node
does not accept, it is an ordinary client, so a missed rotation does not lock it out.

**Test:** `gateways_are_outside_the_limit_on_binary_clients`, which fails with the binary of 0.2.0.
