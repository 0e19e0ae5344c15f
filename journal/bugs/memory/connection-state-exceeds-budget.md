# TLS state and spare capacity escaped the memory budget

Found by the `review3` reviewer, a model. Script: `access/connections_exceed_memory_budget`.

Growth of the heap in MiB, with a budget of 256 MiB, whose share for clients' buffers is 32:

| Connections | Each sends | Before | After | Fix |
|---|---|---|---|---|
| 9,900 | One byte | 70 | 8 | [The earlier limit](silent-connections.md) covered only those without any. Each now counts 40 KiB until its hello |
| 9,900 | A TLS handshake | 28 | 3 | The same. The handshake timeout had closed many already |
| 4,900 | A hello | 41 | 6 | `max_client_connections` is at most an eighth of the budget, at 40 KiB each |
| 4,900 | A hello and a part of a TLS record | 175 | 29 | The same |
| 240 | 135 KB of a frame | 64 | 35 | The limit counts allocations and not contents. The figure includes the connections' state |

Up to 256 KiB of ciphertext for each full socket now count too.

**Why a fixed size.** rustls does not tell the size of its input buffer, so each connection counts as the worst measured case of 36.5 KiB, rounded up. An idle one takes 8.6 KiB.

**Cost.** A node with less than 3,125 MiB accepts fewer than 10,000 binary clients: 3,276 for each GiB. Concurrent large requests can lose their connections at half of the former contents, and are repeated.

**Not measured.** The state of datagram links, incomplete TLS messages after the handshake, and the growth within the 100 ms between two checks.

**Tests.** `connections_that_send_one_byte_count_with_their_tls_state`, `spare_capacity_counts_toward_the_client_buffer_limit`, `ciphertext_for_a_full_socket_counts_as_buffered` and
`the_memory_budget_limits_the_number_of_clients`.
