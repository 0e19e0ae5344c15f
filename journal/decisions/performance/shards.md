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
  Its first run found what the fault tests had not: `rotate` compared shards with hosts, and so refused to run while one node was down. Some tests name the
  files of the first shard, so tests pin their counts.

## The default

A node uses five eighths of its cores for shards, rounded to the nearest count.

| Measurement | Result |
|---|---|
| 12 cores, `--peer-mix --find-max` | 3 nodes of 3 shards reached 130,000/s, and 9 nodes of one shard 115,000/s. So 4 cores get 3 shards |
| 12 machines of 8 cores at 200,000/s | Purchases took 70 ms with 3 shards, and 67 and 84 ms with 6, whose threads waited 1.2 cores in run queues. With 3, one shard saturated at 300,000/s |
| The profile of 3 nodes of 2 shards at 40,000/s | Shards 61%; sockets 15%; logs 12%; checkpoints and the heap 12% |

The earlier rule of three quarters left 2 of 8 cores to threads that need 3.

An upgrade of 3 nodes with 6,000 vats to three shards each, under 3,000 transactions/s, took 69 s for its 4,608 moves, and a data directory grew from 487 to 989 MiB (one run, at 49b502cf).
A full disk stops a node, and all would fill at the same time. So the detected count rises only if the disk has space for a copy of the data directory.

## What shards cost

At 49b502cf: `bench furlong --peer-mix --scale 0.1 --duration 6`, three alternating runs, without LTO and with data on tmpfs. The nodes and the generator shared 4 cores of a machine with a load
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

## Open work

- **Disk space.** Only an increase of the detected count checks it, and only at the start. Moves within a host should wait while its disk lacks space.
- **Reserved cores.** `has_core_per_node` counts nodes, although each shard reserves a core.
- **Queued frames.** `MAX_QUEUED_FRAME_BYTES` is 32 MiB for each shard, whatever the memory budget.
