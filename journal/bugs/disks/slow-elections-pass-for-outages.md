# On slow disks, clients and calls that create vats reported outages of a healthy cluster

Independent testers, models, found these. Release 0.4.0 has them too. No message or stored format changes.

**Rule.** `timeline_unavailable` needs evidence that a majority is missing. Slowness only delays a request, until its own timeout.

| Script | Symptom | Cause |
|---|---|---|
| `vat_creation_aborts_on_slow_disks` | With syncs of 200 ms, 300 of 500 calls got a final 409 that named the directory | A call failed after 10 s without a spare. A pool sized its grants by the takes of the last 200 ms, which is less than one grant takes |
| `client_reports_outage_during_slow_election` | With syncs of 250 ms, 48 of 60 requests to idle vats were refused, and some in a graceful restart | A client takes 1.5 s of `NotLeader` for an outage, and an election takes about seven syncs |
| `search_fails_on_idle_vats_with_slow_disks` | A search of the record was incomplete | It gave the activated vats 3 s to elect their leaders |

**Fixes.**

- A call without a spare fails only if the probe of the directory says that it is unavailable. A pool that is empty asks for one spare for each waiting call,
  and at least for as many as were taken during the shortage, less those that are starting.
- An election is slow once a probe has run for 250 ms, and a majority has reported the election or has elected the local replica. That replica then answers a client's probe
  with `Done`, as an idle one does, so the client repeats its requests until there is a leader or the node refuses them. So all clients, also those of 0.4.0, need no change.
  The replica's own state would not do: one that is cut off from the leader alone is electing for ever, and would attract the requests.
- The Rust client's readers of the record send that probe after half of their wait, and restart the wait if a replica answers with `Done`.

**Tests.** In the simulator's `slow_disks.rs`: `burst_of_vat_creations_is_only_delayed` and `leader_search_of_a_client_finds_no_outage_during_a_slow_election`.
In the client's `record.rs`: `search_for_the_end_outlasts_a_slow_election`. A test beside each of the last two checks that a real outage is still reported.

**Failed attempt.** The replica also held the requests until the election ended. In `stream_keeps_its_mirror_on_slow_disks`, with syncs of 1.6 s, a call then had no answer for 128 s. That was not traced.

**Cost.** A client's probe, which has no token, starts a node's probe of a vat that is electing. During a slow election a client sends each waiting request again every 40 ms.
A call that finds no spare although the directory has a majority gets `timeout`.

**Not fixed.** These waits are still constants, and report `timeline_unavailable`:

| Wait | Where |
|---|---|
| An operator's command for the directory, 3 s or 5 s | `directory/src/exchanges.rs`, `operations/mod.rs` |
| The epochs of one timeline, 5 s; the verification of a cursor and the decision of prepared transactions, 10 s | `client/src/record` |
| The Node.js client's search for the end of the record, 10 s | `packages/vatline/src/record.ts` |

A call over more idle vats than can be elected in 24 syncs can take minutes or never end on nodes without room for active replicas: `known_issue_call_commits_after_a_long_queue_of_elections`.
By reading, the first vats are idle again when its fetches end, its attempt fails on their elections, and it fetches all rows again. Probing the participants before each attempt
did not help. The round of fetches would have to keep the vats that have answered active.

A pool gives up a spare that has not started within 8 s, so by reading, syncs of over a second delay a creation until the directory grants that spare again.
