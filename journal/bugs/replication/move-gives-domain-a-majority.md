# During a move, one failure domain held half or most of the voters

Independent testers (models) found it in 0.4.0, with `open/leads/zone_loss_during_move_loses_commits`, `open/replication/move_gives_one_zone_a_majority`
and `open/replication/zone_loss_during_moves_stops_vats`.

## Symptom

A vat moved from nodes 1,2,3 to 4,5,3, both in three domains. For as long as the snapshot of node 5 took, its voters were 1, 3 and 4. The domain of nodes 1
and 4 then acknowledged commits alone, and they were lost with it. The loss of a domain during a drain stopped 19 to 119 of 4,000 vats.

## Cause

Replication knew no domains. It promoted a learner, which gave four voters with two in one domain, and then removed any old voter but the leader.

The same mistake was in three more places: a change from 3 replicas to 5 passed through four voters, one from 5 to 3 removed any two, and a timeline
that had lost a disk could take its third voter from the domain of one of the other two.

## Fix

The directory tells each node the domains. The leader takes no step that gives a domain a larger share than it has in the present voters or in the
target (`crates/replication/src/replica/voter_changes.rs`). If no change of one voter qualifies, it replaces one, or adds or removes two, through a joint configuration.
The next step ends that with one half: the old one if the target has changed or the new disk is lost.

| Option | Verdict |
|---|---|
| Another order of removals | Four voters in three domains always put two in one. It remains as the behavior of cluster version 1 |
| Pairs in the target, which count as one vote | No sequence of pairs leads from 3 voters to 5, and a redirected move has other voters than the map assumes |
| One joint configuration of the old voters and the whole target | It needs no domains, but a repair then waits for every destination, also for one that is down |
| A pair that is encoded in the order of the members | A leader of 0.4.0 could remove a voter outside the pair, which gives disjoint majorities |
| A role for each voter, and the domains on the leader | Chosen. A cluster without shared domains takes the same steps as before |

## Other code that counts voters

More than half of the voters of a joint configuration need not be a majority: of 3 that become 5, the two new ones and one old one are none.

| Place | Result |
|---|---|
| Commits, elections, fences, the quorum check | They use both halves |
| The steady-state path | It does not start in a joint configuration |
| The followers that get a fence at once | All of them |
| The archive's proof of completeness | A leader proves nothing while it has a joint configuration |
| Idle vats in the status, backups and the record | An idle membership is at its target, which a joint one never is |
| The recovery of a sole survivor | Each half has at least three voters, and a lost member is removed only after the joint configuration |

## Cost

The role is a new stored form, so the full promise holds after `vatline upgrade finalize`. Until then a move gives no domain a majority, and can give one half of
the voters for a few round trips. A leader that replaces itself waits for the other snapshots of the move. The commit path has no further work.

## Tests

`crates/replication/tests/cluster/membership/domains.rs` kills each domain after each step of seven moves, and interrupts joint configurations at random.
The simulator's `--domains` checks every committed membership, and `crates/simulator/mutations/move-ignores-domains.patch` shows that it can fail.
