# The transport: datagrams beside TCP, with one timer per exchange

## Problem

On 60 one-core machines at 5,000/s, 1% packet loss took the purchase p99 from 43 to 505 ms. Most connections carry a few
packets a second, so no later packet reveals a loss, and TCP waits for its 200 ms timeout. Bare acknowledgements were 20% of
the packets there and 45% on 150 machines. The two problems conflict: a short timeout needs a prompt acknowledgement of every packet.

## Options

Commit 3af9e60 has all of them, selected by `VATLINE_TRANSPORT`. Each cell is a 10 s run of the Furlong mix at 5,000/s on 60
machines, with 5 generators and an MTU of 60,000. The network runs through tunnels that use the machines' cores. Latencies are
the purchase p99 in ms. They come from one set of machines, and the packet counts and the 505 ms from another. Frames, requests and
responses need about 10.1 packets per transaction. No run had a violation.

| Transport | Acknowledgement delay | Packets per transaction | Clean | 1% loss | Process CPU per transaction |
|---|---|---|---|---|---|
| TCP, as before | 40 ms or more | 12.8 | 54, 48 | 505 | 1.31 ms |
| TCP with `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` | 8 ms | 14.2 | 48, 61 | 75, 80 | 1.35 ms |
| TCP, hedged with a datagram after a timeout | 8 ms | 13.7 | 50 | 66 | 1.44 ms |
| A QUIC stream (quinn-proto), acknowledging every ninth packet | 8 ms | 12.1 | 57 | 77 | 1.75 ms |
| The same | 25 ms, the library's maximum | 10.9 | | 140 | 1.71 ms |
| **QUIC datagrams with one timer per exchange** | 8 ms | **10.6, 10.5** | 44, 69 | **65, 64** | 1.59 ms |
| The same | 4 ms | 10.8 | 50 | 60 | 1.65 ms |
| The same | 16 ms | 10.4 | | | |

The chosen design rests on one observation. A reply that carries the acknowledgement of a request needs no acknowledgement
itself, because its loss makes the requester's timer expire. That takes no knowledge of the messages. The delay was 6 ms.

TCP stays beside it. It authenticates, reports the end of a process at once, carries snapshots and other large writes, and
takes over where UDP is blocked. Both paths carry one byte stream, so frames stay in order. Its timers are tuned too. That gains
nothing while UDP works (66 ms without), and gives the second row where it does not, on Linux 6.15 or later.

Not built: datagrams encrypted with a key from the TLS connection. It would save QUIC's handshake and its 8% of the process's
CPU time, but the record protection and the congestion control would be ours.

Within a flush, frames that a request waits for are written before heartbeats, and bare acknowledgements last. We did not
measure that by itself. Heartbeats are acknowledged like any frame, because a run of unrepaired losses would look like a failed node.

## What we got wrong

- **Fewer packets did not make a clean network faster.** The clean runs differ only by noise, and the machines were 39 to 40%
  busy against 41%. TCP's acknowledgements wake no process, while QUIC's state is cold in the cache for every packet. A larger
  cluster has more acknowledgements to save; we did not measure one.
- **The handshake is no sample of the round trip.** The randomized test found a link whose handshake had taken 2.6 s, and whose
  next repair took over 10 s. A datagram that waited for the congestion window did the same. The estimate now starts from a
  constant, and one sample can raise it only so far.
- **A busy link is better on TCP.** At an offered 230,000/s, 9 nodes on 12 cores committed 173, 103 and 156 thousand a second
  with datagrams, against 168, 214 and 184. A side that sends over 640 KiB/s now uses TCP. At an offered 200,000/s that gave 153, 192,
  200 and 201 against 182, 182, 188 and 201, and 114 to 121 µs of CPU per transaction at 60,000/s against 115 to 128.

## Result

At 0a667b5, which also has other changes, with 15 s runs in rotation:

| Loss | Purchase p50 | Purchase p99 | One-timeline p99 | Simulator: hot, other purchase p99; one-timeline p99 |
|---|---|---|---|---|
| None | 18, 17, 17 | 43, 43, 40 | 19, 17, 17 | 52, 46; 15 |
| 0.1% | 16, 16, 19 | 38, 38, 51 | 16, 18, 20 | 51, 45; 15 |
| 1% | 17, 17, 20 | 45, 46, 52 | 19, 19, 21 | 54, 49; 18 |
| 3% | 22 | 65 | 27 | |

The simulator runs the production `Channel`, with `--peak 60 --hot-rate 120 --cold-rate 280 --extra-rate 50 --single-rate 4600
--seconds 8 --packet-loss-percent P`. It adds 10 to 13 packets of the transport to 100 with data; three real nodes added 10 or 11
over all the runs above. It leaves out QUIC's congestion window, and a paused node still acknowledges.

`scripts/measure-loss.sh` repeats the test on one machine, with an MTU of 1,500 and also with UDP blocked. There 9 nodes had a
purchase p99 of 43 ms at 1% loss against TCP's 234, and sent 13.2 packets per transaction without UDP against 9.8.

600 idle processes on one machine, 40 s after their start, used 0.48% of a core and 41 MiB each (at most 52).

[packets.md](packets.md) has the later changes: a delay that follows the loss rate, and early repair for the TypeScript client.
