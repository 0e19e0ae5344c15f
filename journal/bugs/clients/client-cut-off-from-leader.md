# One cut link made HTTP or a client refuse a healthy timeline

**Finders:** the `clients` and `history` testers, both models (D84). **Scripts:** `clients/http_refuses_across_one_cut_link`,
`clients/client_cut_off_from_leader_only`, `history/k12_one_cut_link_makes_a_healthy_timeline_unavailable`.

**Cause:** both clients, and so the gateway, could send a request only to the leader itself.

**Fix:** after a failed search, a client pings the leader through a replica that names it. While the pings are answered, requests take that detour, and the
direct connection is tried again. The relay passes the bytes over its peer connection with the digest of the operator's credential. The leader checks
that and the tokens. The relay's pending requests count against a quarter of `max_client_buffer_bytes`, which
follows the memory budget, and both nodes refuse with `overloaded` once 4 MiB wait for the other.

The transaction layer's detours could not be reused: they carry that layer's messages between two nodes, and a client is no node.
A flag after the welcome announces the new request. Released clients ignore it, and a new client sends no such request to an old node.

The first version left one 504, because a copy on the cut link kept the client from sending another until that connection ended, after 4 s. The Rust
client now sends one on the detour too. In the TypeScript client, a request in flight at the cut still waits for those 4 s.

**Tests:** `requests_pass_around_a_cut_link`, `forwards_requests_within_a_limit_and_leaves_the_credential_to_the_destination`, and
"a request passes around a cut link" in `client.test.ts`.

**Cost:** one more hop on a detour, and one more lock of the connection for each request of the Rust client.

**Requests for one particular node** at first took no detour from two kinds of client:

| Client | Fix | Test |
|---|---|---|
| The TypeScript follower | After 250 ms without a handshake it tries a random ready node as its relay | "a follower finds the end of the record around a cut link" |
| One that proves the cluster key, as does any command whose directory has `cluster.key` | The relay passes on the digests of the proofs that it accepts, and the destination checks them against its own keys. Such clients get a virtual connection of their own | `requests_pass_around_a_cut_link`, and the test of forwarding above |

A vat with one replica is reached through the node that supplied its placement: see "a request passes through a node that is no replica".
