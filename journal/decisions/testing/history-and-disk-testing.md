# Independent test of disks, cursors and restores

**Correction.** In these runs, the partitions of the Python loads [cut no link between nodes](../../bugs/testing/partitions-dropped-no-packets.md) if the kernel had loaded `br_netfilter`, which was not recorded. They say nothing about partitions.

A model that wrote none of this code recorded clients' requests on real processes, and checked them against these promises:

- No acknowledged commit is lost and no old state is served, unless the operator accepts a rollback of a majority.
- One faulty disk of three or more, or a kill of all nodes, needs no operator. After `accept-rollback` the cluster works, also when a newer disk returns.
- A follower gets exactly the committed turns, once and in order, or an error.
- A restored cluster refuses tokens until it is opened, and an isolated node serves data only with a permit.

| Load | Commits | Runs | Result |
|---|---|---|---|
| `history_load.py`, 200 requests/s for 50 s | 5d94a5f7 to 45fb86c2 | 21 | No safety violation. 3 runs of 2 seeds served too little 5 s after the faults, while other clusters shared their 4 cores. Both seeds passed once those had mostly ended |
| Old, empty and damaged disks one at a time, with moves and drains, on 5 nodes | The same | 18 | No violation |
| Up to all disks old, moved, chowned, empty, damaged or returned, on 1, 2, 3 and 5 nodes, also after upgrades from each release | The same | 63 | 43 passed, 2 failed in the script itself, and 18 ended with leaderless timelines |
| HTTP and TypeScript followers on an archive, under kills, pauses, partitions and moves | c431b041, 45fb86c2 | 2 | 5,476 calls, no violation |
| Two turns of over 35 MB of JSON, through HTTP, the console's API and the command, with a kill | c431b041 | 1 | All 6 reads were exact |
| `cluster open` and `allow-salvage` through HTTP and the command, with restarts, copies and a rollback | Shortly before c431b041 | 1 | As documented |

## Found

| Bug | State |
|---|---|
| [An abandoned disk merged its history with the new one](../../bugs/disks/unknown-disk-misses-rollback.md) | Fixed. Its pattern explains 1 of the 18 runs |
| [Readers got discarded turns](../../bugs/record/discarded-turns.md) | Fixed |
| `accept-rollback` leaves a timeline without a leader | Open |

The other 17 runs had faults on two or more disks at once. The command only reinstates replicas, so it needs a majority of the most recent membership. An empty disk has no replica,
and a copy from before its node's last catch-up has one that has been removed. A test confirms this cause; the 17 runs were matched to it only by their faults.
`status` then often shows trusted disks and no lost timeline, and once no unavailable one. A salvage and a restore gave a working cluster in 3 of 3 such runs.
A fix has to force a membership on the most recent replica. The expected failure is `accepted_copies_of_replaced_replicas_follow_the_latest_replica`.

**Not tried:** power loss on devices, partitions during the command, S3, native clients on a closed cluster, and `archive init --replace`.
