# A client refused every call to a moved vat while its former leader was cut off

**Found by** an independent tester, a model. The script is `open/partitions/client_stays_with_isolated_leader_of_moved_vat`.

**Symptom.** After a vat's followers were replaced and its leader was cut off from its peers, both native clients reported `timeline_unavailable` for as long as the cut lasted.

**Cause.** The search after a refusal probed only the replicas that the client knew, which no longer had the vat. The refusing node was still connected, so no outage was recorded, and only an outage fetched the placement again.

**Fix.** Beside that search, the client fetches the placement from another node, unless it has done so in the last 400 ms. If the replicas have changed, it probes them before it reports the refusal.
Calls, queries, outcome requests and task workers share that route.

**Cost.** While a vat is unavailable, a client that calls it fetches a page of the placement up to every 400 ms.

**Tests.** `call_finds_the_new_replicas_of_a_vat_whose_known_leader_is_cut_off`, and its counterpart in `routing.test.ts`.
