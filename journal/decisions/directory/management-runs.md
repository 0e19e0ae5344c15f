# Runs of moves, restarts, repair and backups

These runs checked release 0.1.0 against its targets for [cluster management](../../../docs/cluster-management.md). They precede streams,
the memory budget and the UDP transport.

```sh
scripts/management/measure.py --node-cores 0-5 --client-cores 6-7 MEASUREMENT
```

The machine is a virtual one with 32 AMD EPYC cores and one disk, which other work kept at a load average of 12 to 38.
Unless a row says otherwise, 9 nodes share 6 cores and run [Furlong](../../../docs/benchmarks.md#bench-furlong) with its full data at
10,000 transactions/s, with default settings. Each row is one run. No run had a violation or an unanswered request.

| `MEASUREMENT` | Event | Result | Commit |
|---|---|---|---|
| `moves` | 8 moves of the hot timeline to three other nodes | 0.07 to 0.14 s each. Its commits paused for at most 50 ms. No request failed. | 202fbaa |
| `move-crashes`, on 7 nodes and 3 cores | 128 MiB move under 5 to 9 MB/s of writes. The source, the destination or 3 of the directory's 5 nodes are killed for 2 s, twice each. | Every move finished, after 5 to 12 s, and every document was right. | 202fbaa |
| | The destination stays dead | The move was undone after 49 s. | |
| `restarts` | Rolling restart of all nodes, in 32 s | No request was refused or aborted. The slowest took 0.23 s. | 202fbaa |
| | One node is killed and started, 3 times | A call through it commits after 0.14 to 0.41 s. | |
| | All nodes are killed and started, 3 times | A call through each commits after 1.1 to 1.7 s. | |
| `bulk-restarts`, on 3 nodes and 3 cores | All nodes are killed when a bulk load has reached the limit of their backlog, 3 times for each row size | The first commit comes after **3.5 to 4.1 s** with rows of 4 KiB, **1.2 to 4.4 s** with 100 bytes, and 0.7 to 0.8 s with 1 byte. The target is 2 s. Recovery takes 1.1 s; the new leader then often stalls, probably on huge pages. | 202fbaa |
| `repair` | A node with 4,287 replicas is killed | Fully replicated after 59 s, of which 45 s are `repair_delay`. No request failed. | 202fbaa |
| | `node add`; `node drain` | 9.6 s; 31 s. Replica counts then differ by a factor of 1.17. No request failed. | |
| `mass-failures`, on 5 cores without load | 4 nodes are paused for 100 s | No replica moved. Healthy 0.2 s after they resumed. | 9ccc9ab |
| | All nodes restart, 4 of them 70 to 100 s late | No replica moved. | |
| `directory-outage`, on 15 nodes | 3 of the directory's 5 nodes are killed. Then another node is killed and started. | `status` showed new leaders for its 843 timelines after 1.9 s, and it led them again within 10 s of its start. No request failed, and the slowest took 0.54 s. | 202fbaa |
| `vats`, on 6 nodes in 3 failure domains | 50 vats each with 3 and with 5 replicas | Each has that many replicas, in all 3 domains. | 9ccc9ab |
| | 4 rounds, 70 s apart, of 5,000 vats created by aborted transactions | 5,526, 6,070, 6,250 and 6,250 timelines after the rounds. | |
| `restore` | A backup to a directory, restored on 5 nodes | 5.1 s; 22 s. The old tokens worked, and an audit of all balances passed. | 202fbaa |
| | The same with `--backup-location s3://...`, on SeaweedFS on loopback | 7.8 s; 31 s. Both `restore` runs shared their cores with `large-state`. | |
| `archive`, on 3 nodes with `--scale 0.1` and that S3 server | 30 s of load, and a restart that drops the turns from the nodes | `timeline turns` read and verified all 10,819 turns of the hot timeline in 1 s. | 202fbaa |

## State larger than memory

`measure.py --node-cores 3-6 --client-cores 7 large-state` puts 4 GiB into one timeline on 4 nodes. Each has an `RLIMIT_DATA` of
1 GiB and a row cache of 32 MiB. That limit does not cover the page cache, so the script evicts the state from it every 200 ms.

| Step | Time | p50 and p99 of random updates | Peak resident size | Commit |
|---|---|---|---|---|
| Loading at 24 MiB/s | 178 s | | 536 MiB | 9ccc9ab |
| Updates of 6.3 MB/s | | 8 ms, 29 ms | 536 MiB | |
| A move under 6.8 MB/s, with the leadership. Every document is then read and checked. | 151 s | 7 ms, 26 ms; the slowest took 154 ms | 593 MiB | |
| With `--state-mib 2048` and a limit of 1.5 GiB: the repair of a killed follower under 5.6 MB/s | 156 s, of which 45 s are `repair_delay` | 9 ms, 58 ms | 732 MiB | 202fbaa |

A node's memory does not grow with its state.

## Checkpoints, backups and the archive in the latency

`measure.py --scale 0.33 --node-cores 0-2 --client-cores 3-4 latency`. Three nodes have one core each and 4,400 replicas each, and
run 10,000 transactions/s. The variants of one commit alternate, with three runs of 20 s each.

| Variant | One-timeline p99, ms | Purchase p99, ms | Commit |
|---|---|---|---|
| Default: 2 to 3 checkpoints per node | 6.1, 6.4, 6.2 | 15, 15, 15 | 202fbaa |
| No periodic checkpoints | 11.0, 5.4, 7.0 | 23, 14, 14 | |
| During backups of 4 to 13 s, one after another, to a directory on the same disk | 17.1, 11.2, 8.2 | 47, 30, 17 | |
| Default | 14.9, 9.4, 8.3 | 36, 24, 20 | 3738668, with the thread priority of 53436c9 |
| With an archive, between uploads | 9.5, 8.4, 8.8 | 24, 21, 22 | |
| With an upload every 20 s, to a directory on the same disk | 44, 21, 12 | 83, 60, 32 | |

Checkpoints and the archive's spool do not show above the noise of this machine. Uploads and backups do.
