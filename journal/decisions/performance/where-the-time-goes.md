# Where the time of the main job goes

`bench furlong --rate 50000 --duration 40 --warmup 10` with the full data set, at 945662b2 without LTO or a profile. It ran on 600 nodes on 200 virtual machines of 3 cores in three zones,
with 6 generators of 4 cores. The machines talk through tunnels that use their own cores. **Their hosts were heavily shared:** the median machine lost 15% of its time to steal, and the worst 58%. So these figures
compare only with each other. Each column is from one run, and no run had a violation.

| | One-timeline call | Purchase | Hot purchase | Query |
|---|---|---|---|---|
| **Typical (p50), ms** | **14.3** | **51** | **64** | **72** |
| Limit | 12.0 | 26.5 | 26.5 | 9.6 |
| Trips to and from the client, and its queue | 9.7 | 12.8 | 11.4 | 14.3 |
| Own code | under 0.1 | 0.4 | 0.2 | 0.4 |
| Waiting for rows, reservations or validation | 0 | 3.6 | 0.1 | 57.1 |
| Waiting for replicas to log the commit or the votes | 4.5 | 13.6 | 11.7 | |
| Waiting for acceptors, or the sequencer and the mirror | | 20.9 | 41.1 | |
| **Slowest 1% (p99), ms** | **108** | **194** | **179** | **294** |
| Limit | 95 | 138 | 138 | 81 |
| Their mean: client | 85 | 36 | 51 | 23 |
| Own code | 0.1 | 0.6 | 0.3 | 0.6 |
| Rows, reservations or validation | 0 | 30 | 1 | 332 |
| Commit or votes | 64 | 103 | 84 | |
| Acceptors, or the sequencer and the mirror | | 82 | 91 | |
| **Slowest, ms** | 555 | 788 | 670 | 665 |
| p99; slowest, in a run in which the hot leader's machine lost power | 119; 1,237 | 236; 1,336 | 762; 1,336 | 290; 1,160 |

No request waited more than 0.2 ms on average in a node's queue.

**The limit** is a chain of one-way trips and syncs: 4 and 1 for a one-timeline call, 8 and 2 for a purchase, and 4 trips for a query. Each step is drawn 50,000 times from probes that ran on
every machine during the same 40 s: half a round trip of one byte (3.4 ms at p50 and 53 ms at p99), and a sync of 4 KiB (0.9 and 37 ms). It is an estimate, not a bound: a majority takes the faster of two followers, a purchase waits for the slowest
of its vats, and the probe is a Python process. With the probes of the idle machines, the limit of a purchase is 24 and 74 ms.

## What the machines did

| Share of a machine's 3 cores | Mean | Median | 90% | Highest | The hot leader's |
|---|---|---|---|---|---|
| Computing: the nodes in user mode | 7.7% | 8.0% | 10.4% | 18.7% | 18.7% |
| The nodes' system calls, for sockets and the log | 6.0% | 5.9% | 7.6% | 9.9% | 8.9% |
| Sending: the tunnel's process | 5.8% | 6.0% | 7.1% | 8.7% | 7.3% |
| All busy time, also of the kernel's threads and the probes | 30% | 31% | 37% | 50% | 47% |
| Idle with a disk request pending | 8.5% | 8.6% | 10.2% | 20% | 7.4% |
| Idle | 43% | 44% | 60% | 73% | 17% |
| Steal | 19% | 15% | 42% | 58% | 29% |

The median disk had a request in progress for 43% of the time, at 2.7 syncs per transaction in the first run.

## Why the last were last

- **Slower machines.** The 74 machines with over 20% steal had round trips of 5.5 and 77 ms, and syncs of 2.7 and 59 ms. The 5 pairs with under 5% had 1.3 and 9 ms, and 0.4 and 3 ms.
  `status` listed 175 nodes as degraded, and there were 2,601 elections without a fault, probably their transfers. No single request was traced to its machines.
- **Slower generators.** The first two runs used 10 generators, of which four had 38 to 55% steal in the second. Their purchase p99 was 11.7 and 4.2 s, with 2,688 and 46 requests unanswered, and the generators' own delay had a p99 of 8.7 and 1.2 s.
  In the first, leaders counted about 260 ms of those seconds. The table's runs omit those four generators.
- **A fault** adds about 1 s to the requests of the lost leader.

The machines mostly wait, so the gains are in coordination. A purchase is within twice the limit. A hot purchase (2.4 times at p50) and a query (7.5 and 3.6 times) are not: they wait for the stream's decision, and for
rows that a purchase in progress has prepared.

## Against 0.4.0

47dcc6f5 ran afterwards on the same machines, with a new cluster, whose hot leader was not located. The runs did not alternate, and the probes improved meanwhile.

| p50 / p99, ms | 945662b2 | With the power loss | 47dcc6f5, first run | Second run |
|---|---|---|---|---|
| Purchase | 51 / 194 | 45 / 236 | 45 / 193 | 36 / 133 |
| Query | 72 / 294 | 65 / 290 | 56 / 272 | 48 / 183 |
| Limit of a purchase | 26.5 / 138 | 25.5 / 112 | 25.5 / 115 | 22.7 / 113 |
| CPU per transaction, ms | 1.64 | 1.57 | 1.63 | 1.62 |

Purchases differ by no more than the runs of one commit. Queries are slower in both runs, which fits the two trips that [their fix](../../bugs/queries/query-skips-earlier-turn.md) has added.
Nothing was changed for speed, and no higher load was tried.
