# Datagrams kept dead TCP connections alive

**Found by** the `history` and `reports` testers, which are models: `history/dead_tcp_connection_is_kept_alive_by_datagrams` and
`reports/dead_tcp_connection_is_not_replaced`.

**Symptom.** After a firewall had forgotten the established TCP connections, one write of 20 kB stopped every timeline for 140 to 170 s.

**Cause.** All bytes of a direction wait behind a write on TCP. The other direction still worked by datagram, and its bytes and
their acknowledgements cleared the reply deadline on both sides.

**Fix.** Every datagram already says how much its sender has put on TCP. A node that lacks some of that closes the connection
if TCP delivers no byte within `peer_timeout`, and dials again. If no datagram arrives either, the old deadline applies. The format
is unchanged.

Two designs on the sender's side were not built. The link acknowledges only whole records of up to 256 KiB, so a timer on its
acknowledgements would close a slow connection that works. `TCP_USER_TIMEOUT` also shortens the keepalive's retries, and CI cannot test it.

**Tests.** `replaces_a_connection_whose_tcp_stops_while_datagrams_arrive`, which fails without the fix. Its first version did not,
because 20 kB fit the datagrams of the loopback interface. Both scripts passed three times.
