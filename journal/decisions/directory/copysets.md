# Copysets

## Problem

A node should have 6 to 12 peers, copysets should span failure domains, and two copysets should share at most one node,
so that two failures take the majority of at most one copyset. This must hold for any number of nodes, and survive
additions and failures without moving much data.

## Layout

Cyclic difference sets, such as {0, 1, 3} modulo n, give perfect layouts for n of at least 7, but not with uneven
domains, and not after a repair. A greedy search does both, so only that was built. It takes the nodes with the fewest
copysets first, and tries up to 4,096 / n seeds. Without domains it has no repeated pair for every n from 6 to 64, and for
100, 599, 600 and 1,000.

- Lowest degree first starts with disjoint copysets, which is wanted at 9 nodes and impossible for the good layouts of 6
  to 8. Those sizes use a free order.
- Five nodes cannot avoid repeated pairs. Minimizing them anyway gave replica counts from 6,408 to 8,413, so for them even
  load comes first.
- Three copysets per node, not four: 6 peers in place of 8 means fewer frames, and leaves room for repairs.

## Adding a node

Two copysets differ in at least two nodes, so a move between them copies at least two replicas. The table shows the
replicas copied per replica that the new node ends up with, over about 30 successive additions with 12,000 vats: mean,
and worst.

| Nodes at the start | Add copysets; later nodes take positions from nodes that have too many (8038bac) | Split two copysets |
|---|---|---|
| 9 | 1.77, 2.41 | 1.46, 1.61 |
| 100 | 2.15, 3.82 | 1.56, 1.62 |
| 600 | 2.55, 5.51 | 1.57, 1.67 |

The guess was that taking a position is cheapest, at one copy per replica. But balancing had already evened out the
node that lost the position, which then had to be refilled at two or three copies each. A split turns {x, a, b} and
{y, c, d} into {N, a, b}, {N, c, d} and {N, x, y}, and changes no other node's number of copysets. Taking positions remains for
after repairs. Widening the tolerance of replica counts from 5% to 8% lowered one addition from 3.1 to 2.8, and did not
fix the worst cases.

One plan takes 15 to 28 ms in a test build, on the directory's leader.
