# A slow link looked like an outage

**Found by** an independent tester, a model. None of these bugs needs a fault. Release 0.4.0 has the first, and by reading the others. The scripts are in `open/recent/`.

| Script | Symptom and cause | Fix |
|---|---|---|
| `distant_client_reports_outage_of_healthy_cluster` | From a round trip of 450 ms on, both native clients refused their first requests with `timeline_unavailable`, so `vatline call` never worked. A first search takes up to 8 round trips, and 1.5 s without a leader counted as an outage | An outage also needs 8 times the fastest handshake, or 5 s between the first TCP handshake and the end of the first TLS handshake |
| `worker_on_slow_link_never_runs_a_task` | A worker repeated a claim whose result took longer than the client's timeout, each time with the same timeout, and ran no task | Each timeout of a worker's call doubles that of its next repeat, up to four times |
| `follower_with_backlog_fails_on_slow_link` | The Node.js follower read 64 pages at once. Below 9 Mbit/s some took over 60 s, were requested again from every node, and delayed the verification of the others | A read gets another 60 s while its connection receives data, up to 15 times |

**Failed.** An estimate from the TCP handshake still refused Node.js behind a proxy that accepts at once, since its TLS handshake took over 1.5 s. **Rejected.** Abandoning the claim would use up the attempts of its tasks.

**A regression,** which another tester showed with `slow_first_handshake_hides_outage`: a pause of 2 s in a client's only handshakes delayed each later refusal by 16 s. The node's welcome now gives a second sample.
`a_pause_in_the_first_handshakes_hides_no_outage` and "a stall in the first handshake..." failed without it.
The longer timeouts also delayed a worker's stop by 30 s (`worker_stops_late_in_outage`). A stop now abandons such a repeat, and its test failed before.

**Cost.** A client with a round trip above 94 ms learns of an outage later, and a new client of a wholly paused cluster after 5 s. A large claim is transferred at least twice, and its first lease can end meanwhile.

**Left.** A client whose first TCP handshake takes over 1.5 s is still refused, and the Node.js follower fails from a round trip of 1 s on.
The Rust follower reads 16 pages at once, so by reading it has the third bug below about 2 Mbit/s.

**Tests.** `slow_handshakes_of_a_distant_client_are_no_outage`, "the slow handshake of a distant client is no outage", "a worker gets a claim whose transfer takes longer..." and "a follower does not request a page again...".
All four failed before the fixes, the second in a form that made a whole call.
