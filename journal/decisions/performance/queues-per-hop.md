# Fewer waits per hop

## Question

On 12 machines of 8 cores, which order of a shard's inputs, which pauses and which scheduling of the threads shorten a hop? One shared machine cannot answer it:
there the threads wait 40% of the time for a core, and the loopback device has no queue that grows with the packets.

## Where a hop's time goes

Means of the [stages](../tools/stage-times.md) in ms, one run each of the full mix, before these changes. The machines are virtual, and their network runs through tunnels.

| Shards, rate | Output and write | Transit | Dispatch | Mailbox | Iteration | **Hop** | Log's queue; write; back to a flush | Client's queue | Probe's round trip, p50 |
|---|---|---|---|---|---|---|---|---|---|
| 3, 30,000/s | 0.11 | 1.14 | 0.08 | 0.09 | 0.13 | **1.6** | 0.28; 0.67; 0.12 | 0.8 | 2.0 |
| 3, 130,000/s | 0.31 | 1.91 | 0.18 | 0.41 | 0.71 | **3.5** | 0.43; 0.99; 0.69 | 2.5 | 2.8 |
| 5, 130,000/s | 0.47 | 1.98 | 0.26 | 0.27 | 0.51 | **3.5** | 0.52; 1.10; 0.36 | 2.7 | 2.9 |
| 3, 200,000/s | 0.40 | 1.83 | 0.21 | 0.89 | 1.61 | **4.9** | 0.36; 0.93; 1.73 | 2.5 | 2.6 |
| 5, 200,000/s | 0.67 | 2.14 | 0.37 | 0.69 | 1.26 | **5.1** | 0.52; 1.17; 1.01 | 3.2 | 2.8 |

At 130,000/s with 3 shards, a request, two hops, a sync and a response add up to 17.2 ms, and the clients measured 19.1 ms over all kinds of requests. No single queue holds the time.
With 5 shards, the shards waited 0.8 to 1 core in run queues while a fifth of each machine was idle.

## The variants

One cluster with 4 shards at 160,000/s switched among 14 variants every 2.5 s, so each has 5 to 7 intervals. The hosts' steal time moved a purchase between 36 and 373 ms, far more
than any variant, and the disk's time followed it. So each cell is the median residual of a regression on the time of a log write, in percent, against the unchanged variant.
The standard errors are 3 to 16 points for the calls, and 2 to 12 for the stages. **So only the stages' changes are resolved.** The run's verification exceeded its time limit.

| Variant | One timeline | Purchase | Output | Mailbox | Iteration | Sync's completion; iteration | CPU | |
|---|---|---|---|---|---|---|---|---|
| Own cores for each shard and the sockets' thread | −11 | −10 | −39 | −16 | −21 | −13; −26 | +2 | **Kept** |
| A sync's completion ends a pause | −6 | +4 | −4 | −10 | −16 | −9; −13 | −2 | **Kept** |
| Syncs are taken again before the flush, and new calls run before frames | +3 | 0 | −7 | +34 | −28 | −14; −48 | −1 | **The first half is kept.** The second only moves time between two stages |
| Shorter pacing by and to clients | +6 | +8 | +12 | +5 | +9 | +16; +25 | +1 | **The client's half is kept;** see below |
| Own cores, short slices, both reorderings, no pauses of shards | −13 | −20 | −30 | +3 | −59 | −45; −87 | +1 | |
| No pauses of shards | +1 | +2 | −5 | +6 | +4 | +3; −2 | −2 | |
| Shards always pause for 0.7 ms | −1 | +2 | −20 | +36 | +3 | +44; +34 | −2 | |
| No pauses of the sockets' thread | +2 | +10 | −6 | +20 | +9 | +18; +13 | +3 | |
| It always pauses for 1 ms: half the packets | +3 | +4 | +58 | −8 | +6 | −11; −21 | −9 | |
| Short time slices for shards, sockets and logs | +3 | +3 | −3 | +19 | +14 | +21; +22 | +2 | |
| Checkpoints and compaction in `SCHED_IDLE` | +1 | +7 | +6 | 0 | +3 | +6; +8 | +5 | |
| 1.5 ms between syncs: a third fewer | +4 | −6 | −14 | −6 | −16 | −5; −16 | −3 | The log's queue took 32% longer |
| Datagrams on [busy links](../network/busy-links.md) | −3 | +2 | +15 | −3 | 0 | −2; −2 | +4 | |

The columns are differences of logarithms, times 100. The client's round trip fell by 4 in the variant of pacing, while the time at the leader rose by 6.

- **Cores.** Linux wakes a thread on the waker's core although another is idle, and every hop has three wake-ups. The only node of a machine now divides its cores while it is busy.
- **The client's pacing** took the tunnel's queueing delay of about 2 ms for saturation, and waited three times as long. Below 4 ms it now waits half of the delay, and from 8 ms on as long as before.
  In the next run, responses waited 4.6 to 7.4 ms for the generators, and the client's queue rose to 3.7 and 6.4 ms: a slow client took its own delay for the node's.
  It now subtracts the wait of the responses. That is tested on a simulated link, and was not measured on machines. The one-core machines for which it was built were not measured again.

With these and all other changes up to ce859568, on 5 shards at 200,000/s, a hop took 3.8 ms instead of 5.1, of which 2.3 were transit, and a finished sync waited 0.25 ms instead of 1.0.
Those are single runs on different clusters, and the shards' work had also fallen by a fifth.

## What was not built

| Option | Why (estimates from the stages) |
|---|---|
| Shards write to the sockets themselves | It removes the output stage, 0.2 to 0.5 ms. But each flush would write up to 11 peers at about 30 µs each, in the thread whose mailbox and iteration already take the most, and send three to five times the packets |
| One log and one sync for all shards | A write took 0.67 ms at a low load and 1.0 to 1.2 ms at a high one, so it could save 0.5 ms of a purchase's 2 to 3 syncs. One log is always busy, which lengthens its queue as the variant with fewer syncs did. And it changes the stored format |
| A follower acknowledges without its shard | The term and the previous entry must be checked first, and the durable record count must precede the reply. Taking syncs before the flush saves half of what the log's thread could |

Earlier prototypes also failed. On 12 machines at 200,000/s, where purchases took 86 ms, pauses aligned to 1 ms gave 94 ms, pauses of 2 ms 119 ms, and busy polling 111 ms.
Three processes per machine instead of three shards gave 123 ms. On one machine, a flush clock that all processes shared saved 1.7 ± 2.4% of the CPU time.

## Wrong guesses

- **Fewer packets would shorten the transit.** With half the packets it was 8% longer, by the wait in the socket. It follows the hosts' steal time.
- **One queue would explain the 3 ms.** It is spread over six stages. The mean transit alone exceeds half of the probes' median by 0.5 ms.
