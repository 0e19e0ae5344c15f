# A hot leader kept its timeline while a partition spread around it

Found by a model, with the simulator test `known_issue_hot_purchases_recover_from_a_spreading_partition_on_any_seed`.

**Symptom.** In seed 4 of 12, the median hot purchase took 886 ms at 5 s after the partition began, and 1,220 purchases had failed.

**Cause.** A node with three cut links is degraded and transfers its leaderships, but it counts only the links for which it has a detour. A hub talks to a few relays and
replaces those that fall silent, so it opened few detours, by chance. In 9 of the 12 seeds the hot leader was never degraded, and led until it lost its majority.
The slow start of its successor, which we had traced earlier, was the backlog of that wait.

**Fix.** A hub tests the link to each relay that it drops, through another relay. Whenever its count of cut links has risen, it tests 24 random links more. One cut link therefore costs
one sample, and a partition is followed until the node is degraded.

| Seeds 1 to 12, 200 simulated nodes | Before | After |
|---|---|---|
| Seeds in which the hot leader was degraded | 3 | 8 |
| Highest median of hot purchases, 5 s after the partition began | 886 ms | 35 ms |
| Failed hot purchases in seed 4 | 1,220 | 0 |

In the other seeds, the leader loses its majority before it has counted enough links, and an election follows.

**Cost.** Two packets and their answers per tested link. A hub whose relays answer sends none.

**Test.** `hot_purchases_recover_from_a_spreading_partition_on_a_second_seed` runs seed 4, whose course depends on the simulator's random stream.

**Remains.** Of the further seeds 13 to 36, which the ignored test now includes, seed 20 fails with a median of 355 ms. Its leader served normally until it lost all links at once, 2.7 s
after the partition began. The successor was elected 0.9 s later, but served only after 0.7 s more: its follower lacked 164 entries, while requests, probes and link checks of all
nodes already saturated it. The backlog ended 3 s after the loss. Ignoring a follower's report of the new leader while the timeline is suspected did not help (366 ms).
Holding all requests until that leader serves has not been tried.
