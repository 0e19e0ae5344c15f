# A change of the shard count filled the memory budget of a cluster with many idle vats

**Found by** an independent tester, a model: `open/replication/shard_count_change_exhausts_memory`, with 110,000 vats, 256 MiB and 1 to 4 shards.

**Symptom.** Usage rose to 199 to 219 MiB and stayed there after the moves, so every call got `overloaded` until a restart.

**Cause.** Each thread keeps freed blocks for reuse, up to 64 KiB in each of 264 size classes, and they count toward the budget. Four shards have several times the threads of one, and the moves filled their stacks.
Only a heap below 64 MiB was ever trimmed. A heap profile does not show freed blocks: it had 118 to 134 MiB while the nodes reported 213 to 224.

**Fix.** A class keeps at most 1/65,536 of the budget, and one block. That changes nothing from 4 GiB on. A trim under pressure would not reach the threads that are idle.

**Result.** Usage stayed below 155 MiB, and no call was refused. The speed with a smaller budget was not measured; all stacks together [gain 5%](../../decisions/performance/efficiency.md).

## The first attempt

A sampling heap profile of a debug build showed no single cause:

| Holder | MiB | Change |
|---|---|---|
| The membership of each tombstone | About 0.5 KB for each move | Equal memberships share one copy |
| The buffers of peer connections, which kept the size of their largest burst because heartbeats never let them idle | 10 to 27 | Their unused capacity is bounded by 1/64 of the budget |
| Active replicas, which stayed for their usual delay | About 20 | From 54% of the budget on, a shard deactivates as if it were full |
| The block cache, which the snapshots fill and which does not shrink under pressure | Up to 32 | None |
| The routes of the HTTP gateway, about 140 bytes for each vat and without a bound | 18 | None |
| The write buffers of the four logs | 12 | None |
| The grants of spare vats, on the directory's leader | 12 | None |

In one run each, the first refusals then came after about 40 s instead of at once.

**Tried and dropped.** Moves that keep an eighth as many vats active while the memory is short. The run above included that. A test in the simulator could not tell it from the usual number.
Pausing moves from half of the budget on would never finish them, because the idle cluster can use that much.

**Tests.** `stacks_of_a_thread_take_a_small_part_of_the_budget`, `tombstones_of_equal_memberships_share_one_copy`, `busy_peer_connections_release_the_capacity_of_a_burst` and `unused_vats_become_idle_early_shortly_before_the_memory_is_exhausted`.
