# After an outage whose end a client had missed, a failover refused calls at once

**Finder:** the `remainders` tester, a model. **Script:** `leads/failover_after_outage_refuses_calls`.

**Cause:** an unavailable timeline stayed so for 60 s without any search, so that later refusals would be immediate.

**Fix,** in both clients: an outage ends after 1.5 s without a search. For 60 s after a refusal the client searches every 250 ms, so refusals stay
immediate, and it sees the recovery. Only shortening the expiry would have delayed each refusal of an occasional caller by 1.5 s.

**Tests:** `idle_client_notices_the_end_of_an_outage`, and its namesake in `routing.test.ts`.

**Cost:** four rounds of probes a second for each unavailable timeline that a client has used.

**A regression of this fix.** The TypeScript client's searches during an outage opened connections, which kept an idle process alive for 60 s: `clients/idle_client_keeps_process_alive`
failed again. Its monitor now asks only the replicas that are connected, and ends unless they report no leader. Without such a replica, a call that follows a pause of over 1.5 s
waits 1.5 s for its refusal. Test: `an idle client opens no connection to monitor an outage`.
