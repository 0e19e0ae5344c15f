# Shards and the shorter commit path on separate machines

## Questions

One 32-core machine cannot answer these, since they concern 128 or more cores and packets that cross a network.

1. **Twelve machines of 8 cores.** Does one process with six shards per machine carry 200,000/s at a purchase p99 of 100 ms, where five nodes per machine took 308 ms? If not, what limits it?
   With 4 generators, this is the smallest cluster that has the target's cores.
2. **600 nodes.** How far is a purchase from the roofline now, and does shared failure detection end the slow purchases after a zone's loss? That cost grew with the survivors times the failed nodes,
   so a smaller cluster does not show it.

The machines are virtual, their network runs through tunnels that use their cores, and hosts steal time from them. Each row is one run, and only rows of one sitting can be compared.

## Twelve machines, first sitting

Commit 47dcc6f5 without link-time or profile-guided optimization, `--scale 10`, one process with six shards per machine. No run had a violation. Cells are p50 / p99 in ms.

| | One timeline | Purchase | Hot purchase | Unanswered |
|---|---|---|---|---|
| Vatline, 50,000/s for 12 s | 19 / 73 | 71 / 182 | 75 / 175 | 0 |
| Roofline, 2 ms between packets, 50,000/s | 11 / 46 | 22 / 69 | 24 / 67 | 79 |
| Roofline, the reference trial, 50,000/s | 22 / 63 | 37 / 95 | 40 / 97 | 0 |
| Vatline, 200,000/s for 25 s | 39 / 640 | 212 / 9,601 | 350 / none | 3,042 |
| Roofline, 2 ms between packets, 200,000/s | 15 / none | 36 / none | 39 / none | 18,110 |
| Roofline, the reference trial, 200,000/s | 24 / 72 | 41 / 121 | 46 / 120 | 5,211 |

The roofline ran as four servers per machine on UDP, for 6 s per trial. It repeats no lost datagram, which explains its unanswered requests.

- **Shards did what they were built for.** Socket writes per transaction fell from 4.3 to 2.6 at 50,000/s, and from 2.0 to 0.69 at 200,000/s.
- **That did not shorten a purchase, so "packets are the limit" was a wrong guess, or not the whole cause.** The busiest shard used 0.41 and 0.60 of a core, and all nodes 26 and 38 of 96 cores.
  At 50,000/s the median one-timeline call spent 11 ms between the client and its leader, and 7.8 ms in replication. The time is spent waiting. A shard adds two handovers between threads to
  every hop, and a sleeping virtual core wakes slowly; we did not measure that share.
- **Steal time moved leaderships.** Nodes declared themselves degraded 13 times in 7 minutes, 12 of them for steal time, and each time passed on up to 10,000 leaderships.
  Both measurements had thousands of elections without a fault. Whether this helps or harms here is untested.
- **The run at 200,000/s decayed.** The median purchase rose from 130 to 330 ms within 15 s, and the p99 reached seconds after 20 s.
- **This network probably cannot reach the target.** The roofline alone had a purchase p99 of 121 ms at 200,000/s.

## Twelve machines: which wait costs the time?

The first sitting left a question that only these machines can answer, since local cores wake at once and lose no time to other guests: how much of the wait is our own?
Four mechanisms trade latency for packets or react to steal time. Each is turned off alone, in a build with switches.

Commit 89da574a, `--scale 1`, a new cluster and one run of 8 s per cell, in this order. "Answer" is the median time of a one-timeline call between the client and its leader. Missing runs exceeded their time slot.

| Variant | Answer at 50,000/s | Purchase | Answer at 150,000/s | Purchase |
|---|---|---|---|---|
| Unchanged | 8.6 | 49 / 109 | | |
| The client does not pace its writes | 6.7 | 52 / 128 | 8.9 | 109 / 620 |
| Nodes do not pause | 6.0 | 42 / 449 | 14.0 | 98 / 655 |
| Steal time degrades no node | 13.8 | 91 / 228 | | |
| Both followers are asked at once | 8.7 | 59 / 122 | 20.0 | 254 / 2,595 |
| Three shards | 13.7 | 61 / 153 | | |
| All four mechanisms off | 5.2 | 48 / 137 | 8.2 | 87 / 418 |
| Unchanged | 8.3 | 43 / 91 | 23.2 | 187 / 618 |

The noise hides most effects, so nothing was changed. The client's pacing is the best lead: it seems to cost 2 ms at 50,000/s and 14 ms at 150,000/s. On 600 nodes, two alternating pairs
of runs gave a purchase p99 of 66 and 69 ms without it, and 70 and 81 with it. It was built for one-core machines, where its removal is untested.

## The final build

[performance.md](../../../docs/performance.md) has the figures of 70e1a935. The comparisons with 0.3.0 include profile-guided optimization, so no gain there belongs to one change.

- **Twelve machines** did not decay in the 20 s of this sitting, and the purchase p99 was 180 ms. The run of 10 minutes and the loss of a zone were not tried. The first 10 s after the load were slower than the next at twice the rate, with both builds.
- **600 nodes.** The purchase p99 was below that of the reference trial (82 and 86 ms, from nine of ten generators), so that trial is no lower bound on these machines. The p50 was 1.1 times the trial's.
- **The report of the fault run was lost,** because the first generator's files were too large to copy. Only its totals remain, so the slowest purchase of each fault and the p99 during the zone's outage are unknown.
  The hot leader's node during each fault is not confirmed either.
- **On 12 cores an ordinary build is 4 to 19% slower than 0.3.0.** The cause is not traced.
