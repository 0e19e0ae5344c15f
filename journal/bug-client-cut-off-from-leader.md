# One cut link made HTTP or a client refuse a healthy timeline

**Finders:** the `clients` and `history` testers, both models (D84). **Scripts:** `clients/http_refuses_across_one_cut_link`,
`clients/client_cut_off_from_leader_only`, `history/k12_one_cut_link_makes_a_healthy_timeline_unavailable`.

**Cause:** both clients, and so the gateway, could send a request only to the leader itself.

**Fix:** after a failed search, a client pings the leader through a replica that names it. While the pings are answered, requests take that detour, and the
direct connection is tried again. The relay passes the bytes over its peer connection with the digest of the operator's credential. The leader checks
that and the tokens. A proof of the cluster key does not pass. The relay's pending requests count against a quarter of `max_client_buffer_bytes`, which
follows the memory budget, and both nodes refuse with `overloaded` once 4 MiB wait for the other.

The transaction layer's detours could not be reused: they carry that layer's messages between two nodes, and a client is no node.
A flag after the welcome announces the new request. Released clients ignore it, and a new client sends no such request to an old node.

The first version left one 504, because a copy on the cut link kept the client from sending another until that connection ended, after 4 s. The Rust
client now sends one on the detour too. In the TypeScript client, a request in flight at the cut still waits for those 4 s.

**Tests:** `requests_pass_around_a_cut_link`, `forwards_requests_within_a_limit_and_leaves_the_credential_to_the_destination`, and
"a request passes around a cut link" in `client.test.ts`.

**Cost:** one more hop on a detour, and one more lock of the connection for each request of the Rust client.

**Not covered:** requests for one particular node open no detour if they come from the TypeScript follower of the record or from a client that proves the cluster key.
Nor do calls of a vat with one replica.
