# One process per machine

## The problem

A node ran all protocols and inline turns on one thread, and used about 1.2 cores when saturated. On 8 cores, 3 nodes committed 45,000 transactions/s and
6 nodes 94,000. So 12 machines of 8 cores needed 60 processes. Each pair of processes had its own connection, and the cluster made 2.0 to 4.3 socket
writes per transaction while no protocol thread used over 0.72 cores. Moving sockets and the engine to other threads could give at most 1.4 times, because
they are 15% and 14% of that thread. Only several copies of the whole thread scale.

The figures of this section come from earlier profiles. Those below were measured for this change unless they are called reasoning.

## What a node id means

| Option | Assessment (reasoning) |
|---|---|
| Shards are invisible to the protocols: `NodeId` stays the process, and messages are routed by timeline | Replies, heartbeats, disk incarnations and `Process` are per log and per executor, and none has a timeline. A change of the count would have to split logs and stores offline |
| Each shard is an ordinary member with its own id, and the map names its host | Replication and the transport would need the map to know which failures coincide. Copysets, drains, replica counts and health would each need a second rule |
| **The id of a shard contains its host** | Chosen. The low 20 bits already held every permitted id. Shard 0 has the id of its host, so existing data, certificates and founding maps need no migration |

A shard is a complete sans-IO `Node` with its own data directory. The simulator therefore runs the production code of shards, and crashes, pauses and
partitions all shards of a host together.

## Placement

Members, their states, failure domains, copysets and all plans remain those of hosts. "Any two nodes", the directory's five replicas, the capacity check of a
drain and the threshold of a mass failure thus count hosts by construction, and shards add no copyset. A plan names shards only when it writes an assignment.

The shard is a function of the timeline and the host's count. With equal counts a timeline has the same index on all its hosts, so a shard has six
replication peers, like a host before. Choosing independently on each host would give it six times the count, with that many more heartbeats and smaller
frames. The price is that leader shedding moves load only among the shards of one index.

| Function | Fault |
|---|---|
| `timeline % count` | Consecutive ids also take turns over the leaders, so with 3 hosts of 3 shards each host would lead on one shard only. Nearly every replica moves when the count changes |
| A consistent hash | Minimal movement, but binomial counts, which matter with few vats |
| Cut and paste of the multiples of the golden ratio | Minimal movement. But every 12th id on 6 shards, the layout of 12 machines of 8 cores, gives 184 to 215 vats instead of 200, and the unit test allows 5% |
| **The same with the square root of 2** | That layout is within 3 of 200. Over 96 layouts (1 to 16 hosts, 2 to 12 shards) the two are alike: the median deviation is 3 for both, and the worst 14 against 16. The roots of 3, 5, 7, 11 and 13 reach 25 to 73 |

Founders derive the first map from a member list that cannot know the machines' cores. So first shards found the cluster. Further shards fetch the map
and register their disks, and then the host announces its count. A new cluster, an upgrade, a restore and a restart with another count all take this one path.

## A move within a host

A change of the count moves replicas between two shards of one host. A move adds a voter and then removes one, so for a moment that host had 2 of 4 voters,
and its loss would have stopped the timeline for good. Removing first leaves two voters, which tolerate no failure. Swapping in one step is unsafe,
because {old, b} and {new, c} are disjoint majorities.

So a majority counts hosts, and a host with two voters counts only with both. That is exactly Raft's joint configuration, which `raft` implements, and it
follows from the stored membership without a new format. At most one host has two voters at a time.

## Other counts of hosts

- The cluster clock has one vote per host. Otherwise four shards with one wrong clock would outvote two hosts.
- A mirror's independence compares hosts, and a detour avoids both ends' hosts, whose link is the one that is cut.
- A shard whose map is unverified does not give it to another shard of its host. Two copies from one old disk would verify each other.
- A report of one shard makes the directory ping all. A host is dead if any shard stays silent, and returns only when all ask for it, so one hung
  thread cannot make it alternate between the states.

## Threads and connections

| Option | Assessment (reasoning) |
|---|---|
| Connections per shard | The packets of several processes per machine, which were the problem. To compare it, run several nodes of one shard each on every machine |
| Each connection belongs to one shard, which forwards for the others | One packet per host, but a long step of that shard delays the others' heartbeats, and every forwarded frame waits for two paced loops |
| **One thread owns all sockets** | Chosen. One write per peer and round, and no system call or TLS on the shards' threads. It adds two wake-ups to each trip, and can saturate on a very large machine, so the detected count ends at 16 |

A host with one shard runs it on the sockets' thread, through the same two traits, so a small machine has no queue and no further wake-up.

Clients know only hosts, and their routing is unchanged. The host passes a request to the shard that the placement function selects. During a move, that shard
passes it once to the one that still serves. A table of leaders on the host was rejected: shards apply map versions at different times, so a late update
could leave an entry wrong for good.

## Lowering the count

A surplus shard has a record that no other node may have, so it cannot simply stop. It runs until a start finds it without replicas, unstored turns or spooled
ones. That start copies its record to the first shard and deletes it. A marker file written while running was rejected, because a late announcement of an earlier
process can give the shard a replica again.

Dividing `record.max_bytes` equally would have expired five sixths of an existing record at the first start with six shards. So a shard may also use what the
others leave unused.

## Checks

- 400 seeds of `vatline-simulator --shards` had no violation. Its first run failed for lack of progress, because the simulated clients addressed shards from a
  stale placement. The simulator now routes requests as the server does.
- `vatline-faults local --shards 3,2,1` and `--shards 3,2,2` had no violation in one run each, over 15 kinds of fault. Each restart there can change a count.
- `VATLINE_SHARDS=2` runs any test of real processes on shards.
  Its first run found what the fault tests had not: `rotate` compared shards with hosts, and so refused to run while one node was down.

## The default

The default was 1 until the tests of real processes had run on shards. With two, all 13 fault tests and 230 of 236 end-to-end tests passed at the first
attempt, and with three, all 82 tests of the npm package. None gave a wrong answer.

| Failure | Cause | Change |
|---|---|---|
| `/ready` was 503 after `cluster start` | The command returned when the first shards had founded the cluster | In a new cluster it waits for all shards and their moves. 3 nodes took 0.26 s with one shard, 0.8 s with two and 1.4 s with six. An existing cluster can move for minutes, so there it does not wait |
| Two tests of the memory budget timed out | Six such tests shared 4 cores. Two at a time, they passed | None. Their 512 MiB give one shard by default |
| `uncheckpointed_bytes` stayed above 0 for a minute | Not found. That run had restarted the node during its first moves | None. It passed once `cluster start` waited |
| A salvage test counted 6 members | `ListMembers` lists shards | The test counts hosts |
| A replaced archive began with a gap | Probably the first shard spooled the entries of a moved replica again after a restart. The new archive had entries without turns, and then the turns since the replacement | None. The reader names the gap, whose turn is in the old archive. The test still needs one shard |

A second run found a real bug. A node with an empty disk starts from the founding map, which has one shard per node, and announced that count before its own.
So the directory planned a move of each of its replicas to the first shard and back. `/ready` was 200 after 0.25 s, and the restart of the two other nodes
then left a timeline unavailable. A node now always announces its own count, and the leader, whose map is current, decides whether the added shards are registered.

With three shards, 171 of the 178 other end-to-end tests outside `memory` passed. Five failures come from tests that name the files of the first shard, and one is the archive's gap.
The last was a bug: a drain waited for the turns of the whole host, but requested a checkpoint only of the first shard, so it waited for `checkpoint_interval`. It now asks all.

Tests pin their counts. Six end-to-end modules and the console's tests use two shards. A choice by the hash of a test's name would cover more modules, but a
rename would then change what a test checks.

Two single runs on 4 cores of a busy machine had no violation:

- **An upgrade.** 3 nodes with 6,000 vats of 0.3.0 started with three shards each, under 3,000 transactions/s. They served after 2 s, and their 4,608 moves took 69 s.
  A data directory grew from 487 to 989 MiB, which includes the load's log and record. A full disk stops a node, and all would fill at the same time,
  so the detected count rises only if the disk has space for a copy of the data directory.
- **A consolidation.** Under 2,000 transactions/s, 6 nodes with 600 vats became 3 with two shards each in 10 s. Every request was answered, and the slowest purchase took 422 ms.

## What shards cost

`bench furlong --peer-mix --scale 0.1 --duration 6`, three alternating runs, without LTO and with data on tmpfs. The nodes and the generator shared 4 cores of a machine with a load
average of about 30. So this shows costs and no capacity, and pacing differs between the rows. The ranges are per transaction.

| Nodes × shards | Rate | CPU, µs | Socket writes | Log syncs | Purchase p50, ms |
|---|---|---|---|---|---|
| 3 × 1 | 1,000/s | 607 to 772 | 3.5 to 3.8 | 2.1 to 2.4 | 1.9 to 3.9 |
| 3 × 2 | 1,000/s | 747 to 1,075 | 3.6 to 4.0 | 2.4 to 2.7 | 2.3 to 5.1 |
| 6 × 1 | 1,000/s | 780 to 955 | 4.6 to 4.8 | 2.6 to 2.8 | 2.2 to 3.9 |
| 3 × 1 | 15,000/s | 98 to 114 | 0.4 to 0.7 | 0.2 to 0.3 | 9.5 to 15.1 |
| 3 × 2 | 15,000/s | 176 to 193 | 1.1 to 1.4 | 0.6 to 0.8 | 6.8 to 9.5 |
| 6 × 1 | 15,000/s | 133 to 198 | 1.3 to 2.3 | 0.4 to 0.9 | 7.0 to 20.5 |

Two shards cost about as much as two processes, with fewer writes. A load that one shard can serve takes more CPU time on two, because their batches are smaller.
An idle node used 0.35% of a core and 40 MiB with one shard, and 1.15% and 51 MiB with six.

### The profile

`perf record` of 3 × 2 at 15,000/s, as shares of all samples of the nodes:

| Part | Share |
|---|---|
| Shards; sockets' thread; checkpoints; log; compaction | 66; 17; 7; 6; 4% |
| The kernel, over all threads | 16% |
| `memmove`, the largest symbol. No caller has over 0.3% | 5.6% |
| A shard's wake-ups of the log's thread, and of the sockets' thread | 1.2; 0.7% |
| Growing the buffers that pass between threads | 0.5% |
| With a row cache of 8 MB and a block cache of 4 MB: reads of the store, and their `getrusage` | 9.2; 0.4% |

Nothing here was both large and cheap to remove, and repeated runs differed by more than any of the small items, so none was changed. `getrusage` was a wrong suspect as a cost.
But its verdict was wrong: on tmpfs, 1 to 33% of the misses went to background reads, since any sleep on a lock counted as a wait for the disk.

## Open work

- **Capacity.** Whether three processes reach the rate of the best layout with more has not been measured on idle cores.
- **Shared packets.** 12 machines with six shards each made about 11,000 socket writes a second each, both at 50,000 and at 200,000 transactions/s. That suggests that the sockets' thread
  paced itself, so sample its utilization under load first. Its `Pacer` follows only that utilization, and the shards' flushes are not aligned. Delaying its writes by the shards' pause
  would add a second wait to every trip. Ending all pauses of a host at multiples of one interval would not.
- **Disk space.** Only an increase of the detected count checks it, and only at the start. Moves within a host should wait while its disk lacks space.
- **Reserved cores.** `has_core_per_node` counts nodes, although each shard reserves a core. The default count fits, and a larger one may not.
- **Queued frames.** `MAX_QUEUED_FRAME_BYTES` is 32 MiB for each shard, whatever the memory budget.
