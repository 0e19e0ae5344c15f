# A client that reached no replica refused a healthy vat

**Finder:** the `clients3` tester, from another tester's lead. Both are models. **Script:** `clients/gateway_cut_off_from_all_replicas`.

**Symptom:** every call got `timeline_unavailable`, although two nodes reached both the client and the vat. The documents had admitted it.

**Cause:** [a detour](client-cut-off-from-leader.md) started only through a replica that named the leader.

**Fix:** during an outage, both clients fetch the placement every 400 ms, from one node after another. They now also try that node as the relay to each replica that is not ready.

**Tests:** `requests_pass_through_a_node_that_is_no_replica`, and its namesake in `client.test.ts`. Both failed before.

**Cost:** one forwarded ping for each such replica and fetch. Calls are refused until a relay is found, as the first call was in one of four runs.
