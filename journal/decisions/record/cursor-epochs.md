# A cursor identifies its turns by a random epoch

**Problem.** A position was an index, which a rollback gives to another turn. Four fixes added evidence around it: a witness from each node's log,
a vote among those, digests of 16 timelines, and a check of each page's source. Two bugs stayed open, and closing either would have widened the other:
[a rollback was missed](../../bugs/record/cursor-without-witness-nodes.md) once the witnesses' nodes were drained, and
[an unrelated node blocked a valid cursor](../../bugs/record/unrelated-node-blocks-valid-cursor.md). The evidence was on nodes and in turns, and both go away.

**Decision.** The evidence is now in the timeline. The entry with a leader's first turn writes a row from that index to a random number. A leadership records each index once,
so equal pairs of index and epoch imply equal histories. Rows follow every move, snapshot and backup. The generator is seeded by the operating system at each start,
so a restored disk draws other numbers. A restored image of a running process would not, which is outside the fault model.

| Option | Why not |
|---|---|
| A digest for every position | About 95 bytes a vat, against about 30, and it needs the turn, which expires |
| The Raft term as the epoch | A rollback repeats terms |
| A row at each election | Idle vats would write at each restart, and grow without a turn |
| The epoch inside `positions` | Programs set a position after `record_expired`, as the docs say. So `epochs` repeats the index, and stays true whatever the position is |
| Verifying only before a page | A rollback in between delivers turns of the new history, after a gap |
| Verifying only the cursor, after a page | A rollback in between gives discarded turns the new epoch. So the leader also verifies the last turn that it had reported before the read |
| Confirming every poll | An idle follower would wake each replica group 10 times a second. Only a page, an end and an empty result are confirmed |

None of these was built. Both clients used to survey all replicas and compare their terms to exclude deposed leaders, and the Rust client had two ways to find an end.
Leaders now answer under the confirmation that queries use, and one loop finds every end.

**Costs.** A follower gets no turns of a timeline without a majority, although a replica may have some; searches still read those. Each batch takes one confirmation.
Rows are never deleted: 17 bytes of key and value for each leadership with a turn.

The epoch first came from the generator of election timeouts. That shifted the simulator's schedules, and one salvage scenario no longer reached its trigger. It now has its own generator.

**Earlier cursors.** Turns of earlier releases have the epoch 0. A cursor with `witnesses` can have read no others, so it is checked against 0 instead of
adopting whatever the timeline has. A rollback that 0.3.0 itself has already overwritten is no longer detected, so followers should run once before the upgrade.

**Pages.** An epoch verifies a position, and not the content of a page. A node that was absent during an accepted rollback kept discarded turns in its files, and would have
served them for the reused indexes. Its first checkpoint after it learns of the rollback now sets the files aside. That left the time before, and an archive that outlives a rollback, so
[stored turns now have their epoch](../../bugs/record/discarded-turns.md).

**Tests.** `record_rollback.rs`, `record.test.ts`, and `only_the_first_turn_of_a_leader_writes_an_epoch` in the simulator.
