# Hosts with only IPv6 addresses formed no cluster

**Found by** the `reports` tester, a model (D110). Script: `reports/ipv6_host_names_unreachable`.

**Cause.** A node whose address is a name listened on `0.0.0.0`, so every connection was refused.

**Fix.** At its start a node resolves its own name, and listens on `[::]` if the best result is IPv6. A loopback result ranks last, since many systems map their
own name to one. Always listening on both families was rejected: it would open ports on IPv6 that an existing firewall covers only for IPv4.

**Test.** `a_name_listens_on_ipv6_if_others_reach_it_only_there` fails without the rule.
