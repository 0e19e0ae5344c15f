# Backups failed although every timeline was available

| Finder, a model | Script in `backup/` | Cause | Fix |
|---|---|---|---|
| The `followup` tester | `backup_blocked_by_unfinished_move` | The cut needed a majority of both configurations of a move, since the map does not say which is in force. | A leader that was elected before the cut and commits an entry above it had every acknowledged entry at the cut. Its answer replaces the second majority. If the leader changes, the command takes another cut. |
| The `operator` tester | `backup_relay_shares_cut_link` | Only the node with the lowest id was tried as a relay. | Up to 8 random nodes are tried at once for each node. |
| Suspected in a review | `slow_node_times_out_holds` | A node that answered within 3 s took part, and no hold lasted over 2 s. | The fifth cut holds for up to 9 s. With a node that needs 1.4 s, the backup took 37 s. |
| [Left by an earlier fix](backup-needs-link-to-every-node.md) | `moves_outrun_backup_pins` | Replicas that moved during the 3 s of waiting for an unreachable node were in no pin. | The command pins again once it knows the nodes and relays, after which 1 of 4 backups failed instead of all 4. A removed replica also passes its last entries to the pins, and the command takes another cut as soon as a timeline has no pinned replica left. |

The first cause also made a salvage treat such a vat as lost. It then skipped the wait for undecided transactions, even if every timeline
was sealed and `restore` would ask for no `--accept-salvage`. It now skips that wait only if a timeline is really salvaged.

A salvage could also choose a replica behind a relay, which carries no rows, or prefer an older replica to a sealed one behind a relay. Among
equal replicas it now takes a readable one. If only a relayed node has the most recent, it fails and names that node.

**Cost.** A slow node delays all answers for two of its round trips in the last cut. Leaving it out would avoid that, but fail if it is needed for a majority.

**Tests.** `a_vat_that_commits_during_a_move_to_lost_nodes_needs_no_salvage`, `the_one_candidate_with_a_working_link_becomes_the_relay` and
`a_salvage_prefers_a_readable_replica_but_never_an_older_one`. The removal has `replica_that_is_removed_above_the_cut_stays_sealed`. The longer hold and the second pin are tested
against mock nodes in `crates/backup/tests/cut.rs`. Each test failed with its mechanism disabled.
