# Peer connections

[transport.md](transport.md) later added datagrams to these connections.

## Problem

At 600 nodes every node exchanges frames with every other, since any transaction can touch any timeline. That is 180,000
pairs on one-core machines, where a frame costs about 100 µs. An earlier probe had put a TLS handshake at 4 to 7 ms of
CPU, unexplained, and on a large network the first packet to a peer that has been silent for 30 s can take seconds. A
commit must not pay for either, and an idle node may use 2% of a core and 100 MiB.

All figures are from a shared 32-core virtual machine under other load, on loopback.

## The handshake: P-384 by default

The first version took rcgen's `KeyPair::generate()` and rustls's ring provider as they come. I assumed that they meant
P-256 and X25519, and the module's comment even said so. Wrong: a test that connected 100 transports in one process took
113 s. `perf` showed almost all time in portable P-384 arithmetic. rcgen 0.14 generates P-384 keys, and the provider lists
P-384 as its first key exchange group. That probably explains the earlier probe too.

| Curves | CPU per mutual handshake, both sides (190 connections, development profile) |
|---|---|
| P-384 certificates and key exchange | 8.7 ms |
| P-256 certificates, X25519 | 0.75, 0.79, 0.75 ms |

The two changes were made together, so their separate gains are unknown. The 100-transport test had cost 23 ms per
connection, more than 8.7; I suspect handshakes that timed out and were repeated, and did not confirm it.

Not built: Ed25519 certificates, which browsers refuse, and the same certificate serves HTTPS. Session resumption, since
connections last as long as the processes. aws-lc-rs, which would add a post-quantum key exchange (the reason why rustls
deprecates its ring provider) at the price of a large C build and larger handshakes.

## One port, one connection per pair

Peers and binary clients share a port. A connection with a node certificate is a peer. So a node has one address, and a
firewall one rule.

If only the lower id dialed, the higher could not send on demand. If each side sent on its own connection, there would be
twice the sockets and handshakes, and acknowledgements could not ride on replies. So both may dial. When two connections
exist, the lower id sends on the newest, the higher follows it, and the other is closed after 10 s of silence. The same
rule replaces a connection that one side has given up, with no incarnation numbers and no frame lost to the tie-break.

## Keepalive and half-open connections

| Option | Cost per node at 600 nodes | Verdict |
|---|---|---|
| An empty frame every 20 s | 30 sent and 30 received per second: 0.6% of a core at 100 µs each (estimate) | Not built |
| TCP keepalive every 20 s | The kernel sends and answers it, and neither process wakes | Chosen |
| `TCP_USER_TIMEOUT` for half-open connections | None | Linux only, and blind to a paused process until its window fills. Not built |
| A ping after each unanswered frame | Two frames more for most exchanges, since each ends with an unanswered frame | Not built |
| A reply is owed only after 1 s of silence | None for requests that are answered. One empty frame per second for a one-way stream | Chosen |

A timeout of the transport is not reported to the node as a reset. The failure detector is faster for the peers that
matter, and only a reset or a refusal shows that a process has ended.

## Result

600 processes on the one machine, release build, full mesh, 601 idle timelines; 30 nodes sampled over 10 s:

| Figure | Value |
|---|---|
| Peer connections per node | 599, from 605 handshakes on average |
| CPU per idle node | 0.30% of a core, without the keepalives' time in the kernel's interrupts |
| Resident memory per node | 42 MiB on average, 51 MiB at most |
| Memory per connection end (100-transport test) | 8.7 KB |
| `cluster start`, `status`, `cluster stop` | 52 s, 0.2 s, 1.1 s |

The start is slow on one machine: it needs about 135 CPU-seconds of handshakes, the machine was already overloaded, and
nodes reported stalled log syncs for 40 s. `warm_connections_per_second = 0` would remove the handshakes; I did not
measure it. None of this has been measured on separate machines.
