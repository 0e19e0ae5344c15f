# A drain or a move was accepted and never ended

Found by the `replication` tester, a model.

| Script | Cause | Fix |
|---|---|---|
| `drain_hangs_with_dead_node` | The drain assumed that the directory can shrink to 3. The planner counted dead members, asked for 5 active nodes, and changed nothing | `choose_replica_count` raises a count only as far as the active nodes allow, and shrinks the directory if one of its nodes is draining |
| `move_to_five_not_undone` | A move overwrote the requested replica count at once | The count changes when that move finishes. A row of the directory marks it by its generation, so the map's format is unchanged |
| `concurrent_moves_never_finish` | Each command polled by repeating `MoveTimeline`, and so restarted its own move | It polls with `CheckMove`, which changes nothing and fails with "replaced by a later move" |

Two related waits had no end. A drain whose destinations die after it was accepted now fails with the lack of nodes, and resumes when one returns.
`timeline move`, `node drain` and `node add` fail if they make no progress for 60 s and a timeline that they await has no majority at 30 s and at 60 s.

**Tests.** In `crates/directory/tests/cluster/moves.rs`, these failed before the change: `a_drain_ends_while_other_nodes_are_dead`,
`a_drain_fails_when_its_only_destination_dies_and_resumes_when_that_returns` and `a_move_changes_the_replica_count_only_if_it_finishes`.
`a_check_of_a_replaced_move_fails_and_does_not_restart_it` and `wait_fails_only_if_one_timeline_stays_without_a_majority` test new interfaces, so they cannot run without it.
