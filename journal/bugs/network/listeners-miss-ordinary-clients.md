# A late IPv6 name or a half-closed connection got no answer

**Found by** independent testers, models.

| Script in `ecosystem/` | Cause | Fix | Test |
|---|---|---|---|
| `late_ipv6_name_leaves_node_unreachable` | A name that did not resolve at the start selected IPv4 | It selects a socket of both families | `a_name_listens_on_ipv6_if_others_reach_it_only_there` |
| `half_closed_request_gets_no_response` | The HTTP server took the end of the input for a closed connection | It supports half-closed connections | `half_closed_connection_gets_its_response` |

**Cost.** A request now outlives a client that has closed its connection, until its timeout or its next write.

The text log also had color codes in a file. `slow_call_is_logged` now checks that it has none.
