# Where the time goes, stage by stage

**Questions, written before the runs.** [The earlier table](time-table-of-0-5-0.md) lost about 3 ms in each hop on 12 machines, and one machine shows no such loss.
In which queues is that time? Which shard count suits 8 cores? Does the hot object's ceiling remain on 36 machines, and what does a silent zone cost?

## The instrument

`bench furlong` now prints the table itself. The nodes time their own UDP round trips and syncs during the run, so no second program is needed on each machine.
A separate probe process was rejected for that reason. The model of the limit is that of the earlier table.

## Before the speed work

0.5.0 with the stage times and the executor's stages, without LTO or a profile. 12 virtual machines of 8 cores in three zones, 4 generators, the full mix, `--scale 1`, one run of 8 to 12 s each,
with no violation and no unanswered request. The network runs through tunnels that use the machines' cores, and the median machine lost 3 to 6% to steal, the worst 30%.

| Rate, shards | 30,000, 3 | 130,000, 3 | 130,000, 5 | 200,000, 3 | 200,000, 5 |
|---|---|---|---|---|---|
| Purchase p50 / p99, ms | 25 / 48 | 61 / 146 | 53 / 133 | 82 / 429 | 75 / 517 |
| Its limit | 9.9 / 14 | 14 / 24 | 15 / 31 | 13 / 21 | 15 / 25 |
| Hot purchase | 27 / 44 | 69 / 156 | 61 / 212 | 115 / 646 | 110 / 791 |
| Probe: half a round trip; a sync (p50) | 1.0; 0.6 | 1.4; 0.8 | 1.4; 0.9 | 1.3; 0.7 | 1.4; 0.8 |
| **One hop, mean** | **1.6** | **3.5** | **3.5** | **4.9** | **5.1** |
| From the flush to the socket | 0.11 | 0.31 | 0.47 | 0.40 | 0.67 |
| In transit, with the wait in the socket | 1.14 | 1.91 | 1.98 | 1.83 | 2.14 |
| From the read to the shard | 0.17 | 0.59 | 0.53 | 1.10 | 1.05 |
| Until the shard's next flush | 0.13 | 0.71 | 0.51 | 1.61 | 1.26 |
| **One sync, from flush to flush** | **1.1** | **2.1** | **2.0** | **3.0** | **2.7** |
| The client's queue and the request's way | 2.1 | 6.1 | 5.6 | 7.4 | 6.9 |
| The response's way | 0.9 | 2.0 | 2.2 | 2.5 | 2.7 |
| Sum for 10 hops, 2 syncs and the client | 21 | 47 | 47 | 65 | 66 |
| Idle cores, with pending disk requests | 56% | 43% | 41% | 42% | 36% |
| CPU µs per transaction | 627 | 206 | 234 | 154 | 182 |

- **The means of the stages add up to 77 to 88% of the median purchase.** The rest is the wait for the slowest of several vats, and the two further hops of a hot purchase.
- **A hop loses 3.6 ms at 200,000/s, and half of that is the shard's mailbox and iteration,** during which the shards pause for 0.9 cores per machine. Another 0.5 ms is in the socket.
- The client's pacing costs 2.5 to 3.2 ms of each request, and that of the responses 1.2 to 1.4.
- The last were last because of the hot shard: the slowest 1% of purchases spent 216 to 236 ms on their decision, and about 100 on locks.

## After the first changes

ce859568 has shards by default, the sequencer's own shard, the executor's shortcuts, stable leaders and the new policy of streams, but not yet the shorter commit path. The same kind of cluster
and build, with 5 shards, one run each. No run had a violation.

| | 200,000/s | 300,000/s |
|---|---|---|
| Purchase p50 / p99, ms; its limit | 49 / 130; 16 / 36 | 67 / 215; 21 / 43 |
| Hot purchases per second | 4,655 | 7,134, which is all. 0.5.0 had 572 |
| Busiest shard, cores | 0.44 | 0.57 |
| Elections in the run | 218 | 0 |

**A silent zone** at 150,000/s, twice for 15 s: the slowest purchase took 2.17 and 2.13 s, and the p99 was back after 1.4 and 1.8 s. The returns cost 0.46 s, apart from one purchase of 1.89 s, and 0.57 s.
No call was unanswered or `timeline_unavailable`. The slowest calls waited 1.85 s for votes, which is not traced. [A patch](../../patches/route-failover.patch) that gives up on an outdated route sooner gained nothing in the simulator.

**36 machines** and 8 generators, `--scale 3`, at 4a1982c5, 10 s each, without a violation:

| Offered | 200,000/s | 400,000/s | 600,000/s |
|---|---|---|---|
| Purchase p50 / p99, ms | 51 / 161 | 95 / none | 133 / none |
| Hot purchases per second; in 0.5.0 | 4,708; 4,800 | 5,358 of 9,600; 3,260 | 4,366 of 14,400; 2,020 |
| Busiest shard, cores | 0.64 | 0.98 | 0.94 |
| Unanswered | 0 | 4,503 | 44,740 |

So the ceiling has moved on 12 machines and remains on 36, where the hot shard saturates at a lower rate.

## With the shorter commit path, on noisy machines

**Questions.** Does the whole change hold at `--scale 10`, over several checkpoints? After that run: is its collapse a regression?

f54a9314, without LTO or a profile, on a new cluster of 12 machines with 5 shards, at 200,000/s. Four of its machines lost 18 to 31% of their time to steal over 20 minutes, and the worst up to 59% in a run.
So these limits are two to three times those above, and the latencies cannot be compared with them. No run had a violation.

| | `--scale 1`, 20 s | The same again | `--scale 10`, 120 s | 0.5.0 at `--scale 10`, afterwards |
|---|---|---|---|---|
| **Purchase p50 / p99, ms** | **62 / 278** | **114 / 573** | **108 / 943** | 220 / none |
| Its limit | 30 / 66 | 44 / 92 | 40 / 85 | |
| Ratio | 2.1 / 4.2 | 2.6 / 6.2 | 2.7 / 11 | |
| One-timeline call | 19 / 111 | 23 / 205 | 28 / none | 38 / 751 |
| Query | 48 / 273 | 90 / 577 | 79 / 689 | 118 / 903 |
| Hot purchases per second | 4,663 | 4,706 | 4,686 | 3,971 |
| **Unanswered requests** | 0 | 0 | **338,946** | 114,118 |
| Elections | 668 | 2,085 | 51,709 | 51,611 |
| CPU µs per transaction | 153 | 144 | 174 | 202 |

The first run in detail, in ms:

| | To and from the client | Own code | Fetch | Locks and queue | Votes | Decision |
|---|---|---|---|---|---|---|
| Median purchase | 9.4 | 0.1 | 5.1 | 0.2 | 20 | 28 |
| Slowest 1% | 23 | 0.2 | 45 | 67 | 158 | 110 |

| Share of a machine | User | Kernel | Idle with a disk request | Idle | Steal |
|---|---|---|---|---|---|
| Median; highest | 28%; 33% | 30%; 34% | 10%; 12% | 23%; 28% | 8%; 59% |

- A hop took 7.5 ms, of which 4.5 in transit, and a sync 4.9. The client's queue fell to 0.8 ms. **The machines mostly wait,** and the last purchases waited for the votes and acceptances of others.
- **The collapse at `--scale 10` is open.** Requests went unanswered in the first 45 s of the measurement, and from 75 s on the purchase p99 was 250 to 430 ms. From the load to the verification, shards became degraded 41 times,
  on five machines, and each such verdict moves up to 2,000 leaderships. One dominant vat was isolated on three hosts in turn. That these moves cause the collapse is a guess: no experiment has confirmed it.
- 0.5.0 collapsed on the same machines too, with slower purchases and a third as many unanswered requests. One run each cannot rank them.

## What stands in the way

| Target | Measured | Obstacle |
|---|---|---|
| A purchase within twice the limit | 2.1 to 3.3 times at the median, and 3.6 to 11 at the p99 | 10 trips against 8, and 12 for a hot purchase. Each waits for the slowest participant twice, and the limit takes no account of a machine that stays slow |
| 14,400 hot purchases/s | 4,400 to 9,500 | The sequencer [executes each whole purchase](../streams/hot-shard-on-36-machines.md) |
| No collapse | See above | Degraded shards at `--scale 10`, and a saturated sequencer |
