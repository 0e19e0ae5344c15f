# The hot leader on 600 small machines

## Problem

On 600 machines a node sees 83 transactions a second, so nothing batches by itself, and the hot leader hears from all of
them. The machines had one virtual core, and their network ran through tunnels that used that core. A probe between six
pairs gave round trips of 1.3 to 4.4 ms at p50 and 2.7 to 7.8 ms at p99, and syncs of 0.4 to 1.0 ms. At 500 transactions
a second per node, the node's process took 19 to 26% of the core, and the machine was 65 to 85% busy. One machine
saturates at about 2,000 frames a second in each direction. The hot leader's own process then had a quarter of the core.

Each row is one run of the full Furlong mix. None had a violation.

| Step | Machines | Rate | Without a final answer | Hot purchase p50 / p99 ms |
|---|---|---|---|---|
| Group commit with relays for its fan-out | 150, 4 nodes each | 10,000/s, 20 s | 1,557, and 2,239 `timeline_unavailable` | 257 / none |
| Fewer probes: none for a large batch, later ones for members, a new leader announces itself | 150, 4 nodes each | 10,000/s, 25 s | 0 | 64 / 281 |
| The same | 600 | 50,000/s, 30 s | 35,218, and 12,197 `timeline_unavailable` | none |
| Announcing hot rows, three aggregators at 5 ms, one entry in flight on a busy timeline | 600 | 50,000/s, 30 s | 33,635, and 5,434 `timeline_unavailable` | none |
| The same | 600 | 25,000/s, 25 s | 0 | 54 / 106 |
| Probes and repeated fetches scaled by the node count, no new fetch to a suspected leader, hints kept for 60 s | 600 | 50,000/s, 25 s | 0 | 194 / 668 |
| The same, in the 19 s before any fault of a fault run | 600 | 50,000/s | most hot purchases | none |
| Aggregators at 12 ms, and a build with link-time optimization | 599 | 50,000/s, 40 s | 0 | 134 / 591 |
| Votes gathered in groups | 599 | 50,000/s, 60 s | 0 | 113 / 270 |

The three changes of the fourth row were measured only together, as were those of the sixth. The sixth and the last
also include changes from [group-commit.md](../disks/group-commit.md). A run needed a restart of 600 machines, so there was no
further ablation.

## What we got wrong

- **Failure detection was the load.** Every timeout had been chosen for one waiting node. A root that waited 100 ms for
  the hot timeline probed three replicas 30 times a second. With 600 roots, a slow leader became an unavailable one, and
  stayed so. Any repetition that all nodes can aim at one node must be budgeted for the cluster, not for the sender. The
  simulator did not show this, because its nodes receive any number of frames for free.
- **Aggregation alone changed nothing.** It cut the steady load, but the first second of a run starts without hints, and
  the overload that followed sustained itself: the hot leader received 5,000 segments a second from nodes that were not
  aggregators, about 9 from each. Counting segments per connection showed that, where the profile showed only the tunnel.
- **The hot leader was not the only funnel.** After one good run, the next collapsed with batches of 370 members. Each
  acceptor received a vote from each of 2.5 participants per member, about 3,000 frames a second. A longer batch had more
  members and took longer still, until it passed its timeout. We inferred this from the counts and did not profile an
  acceptor, but gathering the votes halved the p99.
- **30 machines cannot stand in for 600.** To get 1,200 hot purchases a second there, every machine ran at six times its
  share and was saturated itself. That run was a good stress test and a useless model.

## What set the limit then

In the sixth run, the hot leader's machine was 0 to 13% idle. It received about 2,150 segments a second: 750 from its
two followers and three aggregators, 330 from the other nodes of its copysets, 480 from all remaining nodes (mostly
queries), and an estimated 580 from clients, which is the workload's turns in the hot timeline. It wrote 1.9 frames per hot purchase.

A purchase takes 11 one-way trips and two syncs in sequence, and a turn in one timeline takes 4 and one. With this
network's median trip of about 1 ms, the medians of 14 ms and 4.5 ms on 30 machines are within a third of that bound.

## A simulator that can collapse

With the last step, a power loss of one ordinary node collapsed the hot object for the remaining 110 s of a run: 77,109
requests got no answer. We had a theory from the code, about the reservations of ejected members, and no way to test it.

So the simulator got a processor: 240 µs for each frame at both ends, 60 ns per byte, and a stall of up to 32 ms twice a
second. `--peak 600` runs Furlong's purchases on it in about 30 s. With 190 µs and rare stalls it was far too kind (hot
p50 / p99 of 45 / 69 ms against the real 113 / 270). With these costs a killed or paused hot leader never recovered. The
power loss of an ordinary node did not collapse it, so **our theory of the real collapse remains unconfirmed.** What it
showed was more general: probes, fetches and retries each had their own way to the hot leader, and only members had aggregators.

| Step | Result in the simulator |
|---|---|
| Every request for a busy timeline goes through announced aggregators, and the announcement replaces probes | Killed leader: slowest purchase 0.2 s instead of a collapse. Paused leader: 1.9 s. No gain without a fault, against aggregators for members only |
| [Linked members](../network/linked-members.md) | Hot p50 / p99 from 71 / 117 to 45 / 83 ms |
| A second copy of a queued member is dropped, and a batch has at most 768 participants | Not measured alone. A copy aborted its whole batch |
| Roots wait for a silent leader, instead of sending members that would form one huge batch | No gain that we could separate |

A paused leader remains the hardest case, because its successor starts with 1,400 members and 650 other calls on a
machine that is 80% busy anyway. Over four seeds the hot p99 of the run was 2.1 to 4.0 s, and all drained. Two earlier
versions of the simulated clients made it collapse: they repeated requests to a node that was only slow, and paid a frame
for each response. The real client does neither. We changed the model, and checked the result on real machines.

Aggregators were a new thing that can fail. A leader first replaced one when the others had sent 24 frames, which never
happens once traffic stops; see [commit-model.md](../transactions/commit-model.md). Their announcement also shared relays with a batch's
votes, and a relay that had been dead for 2 s took those with it.

## Packets, not frames

On 150 machines, 45% of the TCP segments were bare acknowledgements, and each costs a tunnel as much as a frame. Both
changes were measured in one run, on different machines, at 12,500/s with 1,000 hot purchases/s:

| Change | Before | After |
|---|---|---|
| A busy leader sends a batch's replies through one relay, and keeps 7 ms between entries for its own turns | 3,557 segments/s, 24% idle | 2,640 segments/s, 40% idle |
| Quiet connections are put back into delayed-acknowledgement mode | 8,368 segments/s on an ordinary machine, with the tunnel's | 7,337 |

Purchases did not get faster (34 / 87 and 36 / 90 ms), and the hot timeline's own turns went from 5.5 / 35 to 8.5 / 28 ms.
The gain is headroom for the four times as many client requests that the hot leader gets at 50,000/s.

With four nodes on each of those machines, the same load gave 82 / 315 ms. The hot leader shared its core with replicas
of its own acceptors.

## What set the limit after that

At 50,000/s on 600 machines, over 10 minutes, hot purchases took 67 / 251 ms. Within a typical second their p99 was about
135 ms; the rest comes from stalls of 300 to 670 ms, in most minutes, which we did not trace. The hot leader's
machine was 6% idle, with 23% steal. A batch had 26 members, so it took 22 ms instead of the 9 ms on 150 machines.

| The hot leader's segments per second, in and out | |
|---|---|
| Clients: the workload's 500 turns in the hot timeline | 1,250 |
| Relays, announcements and all other nodes | 710 |
| Aggregators | 500 |
| Followers | 430 |
| Acceptors | 150 |

It sent 4.4 MB/s, mostly amendments. The one-timeline p99 of 34 ms is probably that of the most popular right, whose leader
gets 2,800 requests a second from 20 clients; we did not measure that node.

Single faults no longer collapse the hot object. Two cases still take long, and neither was traced: the return of the
hot leader (6 s, then 1 s after the fixes in [simulator-bugs.md](../../bugs/testing/simulator-bugs.md)), and a partition of 10 nodes (35 s, then
15 s and 17 s more at its end). In the first partition the other turns of the hot timeline recovered within about 6 s, so the
leader was available and its queue was not.

## After the work on backlogs

[backlogs.md](../admission/backlogs.md) traces the partition. The same machines then ran 4 minutes at c21b605, which also has other changes to
checkpoints and threads, so no gain here belongs to one change. The host took 2% of the hot leader's core instead of 23%.

| 50,000/s | 2d529ca | c21b605 |
|---|---|---|
| Hot purchase p50 / p99 ms | 67 / 251 | 58 / 131 |
| Turns of the hot timeline | 20 / 75 | 12 / 43 |
| One timeline | 5.6 / 34 | 6.2 / 39 |
| The hot leader's idle time; bytes to peers | 6%; 4.4 MB/s | 31%; 1.3 MB/s |
| Slow hot purchases after a partition | 15 to 35 s | 2.7 s |

At 31,000/s a hot purchase took 37 / 62 ms, and queries were the slowest kind. At 250,000/s a transaction cost a third of the CPU time
that it cost at 50,000/s, because frames and syncs began to be shared.

**A spike that was not ours.** On 158 machines every latency tripled for 200 ms, every 2 s. We suspected the trimming of row history,
which has that period, and then TCP keepalives. A machine without any Vatline process received the same 1,250 segments every 2 s: the
tunnels' own probes, in step on all machines. That probably also explains the poor figure for 100 nodes.

## What to try next

1. Queries of a hot row. They wait for its prepared batch, and probably most then restart once.
2. Route requests around a cut link between nodes that share no timeline. Such calls probably were the slowest of the partition.
3. Have clients keep a minimum distance between frames to a saturated node, such as the leader of the most popular right.
4. Survive packet loss, for example by sending a late member again through a second aggregator.

## Figures of the linked batches

The full Furlong mix, with the plain hot catalog, queries and messages, at commit c21b605. **It sustains 50,000
transactions/s with every answer verified, at a purchase p99 of 112 ms. The targets of 25 ms, 30 ms for hot purchases and
8 ms for one timeline are missed.**

| Latency in ms, one run of 4 minutes | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| One timeline | 6.2 | 39 | 60 | 813 |
| One timeline, the hot one | 12 | 43 | 71 | 146 |
| Purchase | 23 | 112 | 164 | 1,117 |
| Hot purchase | 58 | 131 | 184 | 1,117 |
| Query | 31 | 179 | 250 | 1,303 |

It committed 49,918/s and left no request unanswered. Each transaction took 1.4 ms of CPU over all replicas, 7.7 frames and
3.7 syncs. The hot leader wrote 1.2 frames per hot purchase, and the largest node took 119 MiB. There were 39 elections,
counting transfers, and no injected fault. The only run of 10 minutes was at the earlier commit 2d529ca, with a purchase p99 of 168 ms.

A hot purchase takes 19 one-way trips and two waits, on a network where a turn with 4 trips has a median of 6 ms. The hot
leader's machine was 31% idle.

### Under faults

One run of 165 s at 50,000/s. Verification passed.

| Fault | Longest time without a hot commit, s | Slowest purchase, s |
|---|---|---|
| The hot leader is killed; it returns | 0.1; 0.2 | 1.0; 0.5 |
| It is paused; it resumes | 0.9; under 0.1 | 1.6; 0.6 |
| Two other nodes lose power and restart | Under 0.1 | 1.4 |
| The hot leader's disk is limited to 10 operations/s | Under 0.1 | 1.4 |
| Another timeline has no majority for 9 s | Under 0.1 | 10, including the calls on that timeline |
| 10 nodes, with the hot leader, are cut off; they return | 0.9; 0.3 | **Over 15; 7.2** |
| A node is destroyed | Under 0.1 | 1.5 |

**The partition misses the target of 3 s for the slowest purchase,** and 3 requests had no answer within 15 s. The cut took
18 s to reach all machines and the return 12 s, so links failed one by one. The median hot purchase was above 200 ms for
2.7 s of the cut and 1.0 s of the return.

### Scaling

| One-core machines | Highest rate at which every kind has a p99 of at most 100 ms | Per node | Commit |
|---|---|---|---|
| 9 | 1,944/s | 216 | 20b869f |
| 30 | 5,451/s | 182 | 20b869f |
| 100 | 4,031/s | 40 | 20b869f |
| 600 | 31,367/s | 52 | c21b605 |

**The aim of 80% of linear is missed.** Each is one search with trials of 8 or 10 s, and data in proportion to the nodes. At
600 nodes queries set the limit, and purchases had a p99 of 56 ms. The 100 machines were part of a network of 158, whose
tunnels probed each other every 2 s and so delayed all machines at once.

Throughput scales further than the p99. With hot purchases held at 1,200/s, for 10 s each on 599 nodes:

| Offered | Committed | Purchase p50 / p99, ms | Without an answer in 4 s |
|---|---|---|---|
| 150,000/s | 149,607/s | 97 / 287 | 0 |
| 250,000/s | 248,933/s | 331 / 1,367 | 257 |

The nodes' processes used 102 and 106 cores. They did not get more at the higher rate, so the limit is probably the tunnels'
share of each core. The generators sent 1% of the requests over 140 ms late in the second run.

### Method

600 virtual machines with one AMD EPYC core and 4 GiB each, and 20 with two cores for the generators. Their network ran
through tunnels that used those cores, and processors differed by up to a factor of 2. Round trips on a smaller cluster of
the same kind took 1.3 to 4.4 ms at p50, depending on the pair, and 2.7 to 7.8 ms at p99.

```sh
vatline cluster init --hosts-file hosts.txt
vatline node --config DIRECTORY    # on each host
vatline bench furlong --run-id peak --generator-count 20 --generator-index INDEX --threads 1 \
  --rate 50000 --warmup 30 --duration 240 --timeout 5
```

The warm-up lets the cluster give the hot leader a node of its own.

## Streams on 150 and 600 machines

p50 / p99 in ms, with four-core generators. One-core generators saturate, and gave hot p99s of 159 to 7,922 ms on 150 machines.

| Machines, rate, commit | One timeline | Purchase | Hot purchase | Query |
|---|---|---|---|---|
| 60, 5,000/s, c142fa1 | 5.2 / 13 | 18 / 44 | 24 / 48 | 24 / 52 |
| 60, 5,000/s, 5f44c87 | 5.4 / 12 | 15 / 34 | 20 / 38 | 11 / 27 |
| 150, 12,500/s, 06a1b2e | 7.3 / 72; 8.1 / 83 | 20 / 90; 22 / 102 | 27 / 97; 29 / 112 | 17 / 82; 19 / 93 |
| 600, 50,000/s, 06a1b2e, default warm-up | 6.4 / 64 | 20 / 3,568 | 95 / 4,264 | 18 / 2,040 |
| 570, 50,000/s, 7d4a93f | 7.1 / 92; 6.8 / 61 | 24 / 140; 21 / 100 | 49 / 158; 45 / 118 | 21 / 125; 19 / 89 |

- In the first run on 600, 16 machines had silent links, and hot purchases collapsed in the last 3 s. We did not trace it.
- In the others, 30 machines kept the previous binary, and the peer protocol's version check excluded them.
- The median of turns in the hot timeline rose to 21 ms, against 7 ms elsewhere. They probably wait for the stream's paced commits.
- CPU per transaction on 60 machines rose from 1,300 to 1,430 µs.

## A saturated successor

Pausing the hot leader on 570 machines stopped hot commits for the rest of the run. No simulator scenario showed that then.

To reproduce it: start 200 local nodes, and run `bench furlong --scale 0.1 --rate 25000 --hot-fraction 0.6 --warmup 6 --duration 14
--timeout 5`. Stop the hot leader with `SIGSTOP`, and stop both followers for 4 of every 5 ms. Busy loops on their cores do not
work as a throttle: they left the nodes under 1% of a core, where every version fails.

The successor ran 21 iterations in 6 s. It received 30 MB in them, and executed 30 batches. Each row below is one run of 16,777 hot
purchases, and includes the changes above it, so the gains are not measured separately.

| Change | Unanswered requests | Hot commits |
|---|---|---|
| c142fa1, for comparison | 0 | All 1,200/s, after 1 s |
| 06a1b2e | 9,588 | Almost none for 12 s |
| The execution budget grows with a sequencer's backlog too, not only with the executor's | 8,441 | Almost none for 8 s |
| Repeated submissions back off, and a saturated node does not count cut links | 10,089; 8,707 | No gain, but 16 MB received instead of 35 |
| Windows shrink with the cluster's size, and a retry leaves a window that has shrunk | 4,940 | About 700/s, after 1.5 s |

The windows bounded each root, but not their sum: 200 roots could have 2,400 attempts in flight. At a slow sequencer an attempt
expired in the queue, and its retry kept the slot, so the queue never became shorter.

Those changes treated the backlog and missed its cause, which was that the successor got no relays: see
[relays.md](../network/relays.md#a-saturated-node-could-not-become-a-hub). With that fixed, pausing the hot leader on 150 machines at 1,200 hot
purchases/s left no request unanswered. The slowest purchase took 2.3 s, and the p50 was normal 2 s after the pause.

## 545 machines at 8b60785

55 of 600 machines had silent links, so we left them out. [performance.md](../../../docs/performance.md) has the two runs that finished.
The purchase p99 was 81 ms, against 100 and 140 ms at 7d4a93f on other machines. Hot purchases set it: their p50 is 36 ms.

Four measurements failed:

- **Two loads of the data set** ended with `timeline_unavailable`. Further links had gone silent, and the generator could not reach a
  leader. **A client has no detour:** while the peers keep such a leader, its timelines are unavailable to that client.
- **A run of 10 minutes** met a paused and a killed hot leader, its frozen disk, a partition of 10 nodes and 1% loss. Our script's
  timeout ended the first generator during verification, so there is neither a report nor a verdict. The cluster passed the next run.
  The benchmark should write its latencies before it verifies.
- **The roofline** overlapped the run at 100,000/s, which spoils the comparison for both. Its purchases took 15 / 64 ms, without
  17,645 unanswered requests. So the 81 ms have no roofline from the same machines. They are 2.1 times the reference of 39 ms.

On 30 machines at 2,500/s, three alternating pairs gave a purchase p99 of 61, 72 and 63 ms, against 85, 93 and 125 ms for c142fa1.
CPU per transaction rose from 1,210-1,350 to 1,330-1,390 µs, and frames fell from 7.9 to 4.4. A move paused its timeline for 70 to 120 ms.
