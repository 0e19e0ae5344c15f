# The protocol thread's event loop

## Problem

The target leaves about 35 µs of CPU per transaction over all replicas, and a thread wake-up costs 20 to 100 µs. A task
per connection with channels to the node would spend two wake-ups on each hop. So one thread owns the sockets, TLS and the
node, and the only hand-off on the hot path is to the log thread. That much was decided by arithmetic; no Tokio version
was built for comparison.

Figures are from a shared 32-core virtual machine under other load, on loopback.

## Reading through a scratch buffer

rustls's `read_tls` asks its reader for at most 4 KiB. The loop reads up to 256 KiB from the socket itself and feeds
rustls from memory, at the price of one copy. Alternating runs of 5,000 frames, CPU of sender and receiver together:

| Socket read size | Per 64 KiB frame |
|---|---|
| 4 KiB | 86, 85, 86 µs |
| 256 KiB | 58, 57, 56 µs |

A 200-byte frame costs 11 to 12 µs for both sides, without wake-ups. A short read counts as a drained socket, which saves
the `read` that would return `EAGAIN`, except when the event also announced a close.

## Order and fairness

Sockets are written before the batch goes to the log thread, because a follower's round trip and sync take longer than the
leader's sync, and on one core the woken thread can preempt the loop. Other threads write to the wake-up descriptor only
while the loop may be blocked. Neither choice was measured by itself.

Every ready peer is read in each iteration. Clients and handshakes share 2 ms, in turns of 64 requests, so no client
delays a heartbeat. A client that does not read is not read. A peer that does not read loses whole frames beyond 32 MiB,
which the protocols already tolerate.

The time budget assumes that a request is only queued when it is read. The queue's delay is what triggers `overloaded`;
a backlog in socket buffers would be invisible to it.

## The watchdog

A thread cannot be killed, so a job that ignores the engine's interrupt is failed with `limit_exceeded` and its thread is
abandoned. Restarting the node would free the thread, but a caller could then restart one leader after another. That
failure is final, so it must not fire for an innocent job. Wall time would, after a paused process or on a busy machine.
Another thread's CPU clock needs `unsafe` and does not exist on macOS. The watchdog instead divides the CPU time of all
threads but the protocol thread among the running jobs. That overestimates by the HTTP and disk threads, which the
margin of 1.5 over the engine's own limit has to absorb.

## Failover as an HTTP caller sees it

Three nodes, release build, one caller in a loop through a follower. The slowest call after a signal to the leader:

| Signal | Three runs |
|---|---|
| SIGKILL | 299, 52, 53 ms |
| SIGSTOP | 957, 1,177, 1,159 ms |
| SIGTERM | 43, 44, 50 ms |
