# Clients reported a healthy timeline as unavailable

**Finders:** the `clients`, `leads` and `connectors` testers, which are models. Each fix is in both clients.

| Script | Cause | Fix | Rust test |
|---|---|---|---|
| `clients/client_stays_on_isolated_seed` | Once a connection was ready, no other was chosen | A node whose placement leads to no leader is not preferred for 5 s | `client_leaves_a_seed_that_has_no_placement` |
| `leads/second_failover_refuses_calls`, `clients/busy_event_loop_refuses_call` | An outage lasted from its first failed search to its last, also through a minute without any or a stall of the client | Each search adds at most 350 ms. An outage below 1.5 s ends after 1.5 s without a search, and any answer ends an outage | `time_without_searches_is_no_outage` |
| `clients/restart_replaces_working_seed` | After a disconnect, the advertised address replaced that of the seed | If they differ, both are dialed, and the first TLS handshake wins | `seed_address_is_kept_after_a_disconnect` |

`routing.test.ts` and `client.test.ts` have the tests for TypeScript. All failed before the fix.

**Cost:** the Rust client locks its routing table once more for each answer.

**Limit:** a client that has found a timeline unavailable, and sends it nothing while it recovers, refuses at once in a failover within
the next 60 s. It cannot tell that from one long outage, in which refusals are to be immediate. [A later fix](failover-after-outage.md) removed this limit.
