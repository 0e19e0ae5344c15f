# A cursor's rollback check misjudged nodes that were down or not asked

**Found by** the `cursors4` tester, a model, in [the check of a cursor's witnesses](follower-skips-turns-after-rollback.md).

| Script in `clients/` | Symptom | Cause |
|---|---|---|
| `one_old_disk_refuses_cursor` | A valid cursor got `invalid_request`, with the advice to rebuild | One node had an old disk, and the peers that could confirm the cursor were down |
| `rollback_hidden_by_absent_node` | A follower got 5 of 10 new calls, without an error | A node that was down since the copies confirmed its outdated witness |
| `rollback_hidden_by_move` | The same, with `timelines`, in Rust and over HTTP | It asked only the vat's current replicas |

A node with a new disk also confirmed any witness of its former one.

**Fix.** A single report of a rollback gives `timeline_unavailable` while no node confirms the cursor and one has not answered with a checked disk.
A survey replaces all witnesses, unless a node reports a rollback or may still do so. A follower asks all nodes if a witness is not from a current replica.
A node confirms only a boot that it remembers. No message or cursor has a new field.

**Cost.** After a move, a follower of single vats asks all nodes until it has read further turns. The commit path is unchanged.

**Limit.** Only the nodes that issued the witnesses can check them. [Digests](cursor-without-witness-nodes.md) cover their absence.

**Tests.** `one_old_disk_refuses_no_cursor_while_its_peers_are_down`, `neither_an_absent_node_nor_an_empty_disk_hides_a_rollback`,
`a_follower_of_one_vat_detects_a_rollback_that_undoes_its_move` and the extended rollback test of `record.test.ts` failed before the fix.
