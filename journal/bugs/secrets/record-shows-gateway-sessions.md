# The record showed the sessions of the HTTP gateways

**Finder:** an independent tester, a model. It is the rest of [the bug in the logs](logs-show-sessions.md), whose script is `open/access/slow_call_log_reveals_http_session`.

**Symptom:** with one id from the record and any token of a vat, a caller could cancel or use up the next ids of all HTTP callers of a node.

**Cause:** the record had each numbered id whole, and its session is the only credential of the other ids.

**Fix:** a gateway's session starts with a mark. The record shows only its first 8 bytes, so 64 random bits stay secret. A search accepts that text. Every release refuses it in a call or an
outcome request, because it has the reserved prefix and is no numbered id, so it gets no false `aborted`.

| Rejected | Reason |
|---|---|
| Accepting such ids only on a gateway's connection | A forwarded request does not say that it is a gateway's, and a gateway whose key is ahead or behind counts as an ordinary client |
| Showing the sealed form | Commands describe turns without the cluster key, and a turn's id would change with each key |

**Tests:** `the_recorded_id_of_an_http_call_finds_it_and_decides_no_outcome`, and `no_output_of_a_run_with_faults_shows_a_secret`, which searches the logs, metrics, errors, console and record
of a run for each of its tokens, keys, credentials and sessions. The first failed before, and the second finds secrets in the output of release 0.4.0.
It omits `inspect`, which prints tokens by design.

**Cost:** an id of the HTTP API from the record no longer works in `outcome`; the `vth1_` form does. The record's index hashes the short form, so a node of release 0.4.0 finds only the ids that it has indexed itself, and only by the `vth1_` form.

**Open:** the record still has the whole ids of the client libraries. The documents promise that a record's id equals the caller's, and that this text alone resolves the call from another process.
So only an id with a proof of its own would be harmless, which needs a new form in three clients, on the wire and in each turn.
