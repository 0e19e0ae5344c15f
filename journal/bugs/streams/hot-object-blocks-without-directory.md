# A hot object stayed locked although all its timelines were healthy

**Found by** the `streams` and `history` testers, both models (D80). The documents had admitted it. Scripts: `streams/lost_directory_locks_hot_object` and
`history/hot_object_stays_locked_after_its_timeline_returns`. [An earlier fix](mirrors-on-sequencer-nodes.md) had extended it to 6 nodes.

**Symptom.** With the directory lost, a hot catalog and its buyers stayed locked although their vats had a majority. The same design left the
buyers locked after a restart of all nodes without the catalog's vat.

**Cause.** Any two of the sequencer, the directory and a majority of three mirrors decided. The mirrors were memory, so a restart lost one of
the three for good. No quorum consisted of a call's own timelines. An idle mirror also fenced itself, whether or not the directory could use that.

## Fix

Three properties are required: the loss of any one timeline leaves no lock elsewhere, also if all other nodes restart; on 5 or more nodes, neither does
that of any two nodes; and a call whose own timelines are healthy is decided.

1. **The mirror is one timeline,** which logs its copy. It is a founding vat without a node of the sequencer, or else the directory, whose five replicas
   survive any two nodes. That gives the first two properties. If those are lost, any timeline serves, and in the end the sequencer's own.
2. **The sequencer can choose batches with their participants,** in a Paxos ballot. It only ever proposes to commit, which cannot contradict the mirror.
3. **So the directory's closure no longer aborts by itself.** An abort needs the directory and then the sequencer or a participant, in one ballot. A participant
   shows the directory what it has accepted, and the closure grows unless a higher ballot has accepted an abort.
4. **A participant keeps a row for such an abort** until the sequencer knows it. A branch of a pending batch that has left no row has therefore committed, and commits need no row.
5. An idle mirror asks the directory to close its stream, and is fenced only by the directory.

Backups omit the copies, and with them the mirror's random incarnation. A salvage could otherwise restore an outdated mirror, whose short copy would abort
acknowledged commits. A stream of 0.2.0 has no mirror and no rows for aborts, so only its sequencer and the directory decide it, as after any restart of that release.

| Option | Why not |
|---|---|
| Mirrors on the nodes' own disks | They would need their own defense against old and empty disks. A timeline has one |
| Three mirror timelines | Nine log writes for each entry instead of three, only to hide the failover of one more leader |
| The directory as the only mirror | Every stream of the cluster would pass one leader, and stop with it |
| No directory: the mirror is also the witness | Two nodes can hold the majority of the mirror and of a participant |
| Participants accept every batch before the answer | The closure needs the contents of all earlier batches, so each participant would log the whole window. Any participant's failover would stall the stream |
| A promise without ballots, as the script's note suggests | A participant that had asked the directory could never accept again, which breaks the third property if the directory fails next |

None of those was built.

## What must block

A survivor cannot tell a loss from a partition, and two sides that both decide can disagree. The second property makes the directory's side decide whenever
the other side is two nodes, which can hold the sequencer and any of the participants. The third makes a call's own timelines decide.

| Lost together | What stays locked | Why |
|---|---|---|
| The sequencer and the directory | The branches in flight | Those two must decide when only the branch's timeline is lost |
| The directory, the mirror, and a timeline with a call in a pending batch | The hot object, and the branches of that batch and all later ones | Those three must decide that call when only the sequencer is lost |
| The sequencer and the mirror | The branches in flight | Those two acknowledge commits. This is a choice, and takes four nodes if the mirror is a vat of the first kind |

The second row locks calls whose own timelines are healthy, so **the third property holds only if the timelines of the earlier undecided calls, and the sequencer, count as a
call's own.** We found no pipeline that does better. Let T2 read the writes of T1, and T3 those of T2. T2 is on the sequencer's side, and T1 and T3 each have a participant on the other.
To commit T2, this side must know that the other commits T1. To abort it, it must know that the other aborts T3. One of the two holds at every moment only if nothing that lets T3 commit
is sent before the acceptance of T1 has come back. That allows about two calls for each round of replication, or 400 a second at 5 ms, where 1,200 are required. One batch for all three is no way out:
its acceptance may or may not have arrived. The argument does not cover a call after which no lost timeline has one, which could abort; that was not built, because the hot object stays locked anyway.
The script is `streams/lost_directory_and_buyer_lock_hot_object`.

## Cost

A hot call waits for a third round of replication, with its sync. `tests/costs.rs` counts, in the simulator:

| | Trips | Frames | Log entries | The test's earlier limits |
|---|---|---|---|---|
| Hot purchase, 9 nodes | 14 | 15.0 | 3.45 | 15, 18, 3.4 |
| Hot purchase, 30 nodes | 21 | 18.5 | 3.15 | 20, 23, 3.5 |
| Query of a hot row, median | 14 | | | 13 |

The failure of the mirror's leader now stalls the stream, for less than a second, where one of three mirrors could fail unnoticed. On 7 and 8 nodes, three nodes could not block a hot
object whose own timeline survived. They can now, if they hold the directory, the mirror and a caller.

## Tests

- `stream_model` checks each of the four quorums from every state, with all other timelines lost, and again after a restart of all leaders. Five injected bugs break one rule of the ballots each.
- `stream_losses.rs` has a scenario for each property, a sweep that loses the sequencer at each millisecond of a ballot, and an abort that only the participants know.
- `hot_object_of_a_small_cluster_outlives_any_majority_of_the_directory` has its case of 6 nodes again.
- `data_directories_of_the_second_release_open_whole` decides what 0.2.0 left prepared.

A first version dropped a mirror's unanswered batches when its leadership moved, and `leadership_transfers_of_participants_cost_no_batch_its_timeout` took 245 ms against 200.
The mirror now returns them to the sequencer, and its successor repeats their receipts once. Repeating them for every repeated batch was a mistake: on 600 simulated
nodes it kept a saturated mirror saturated, and the slowest purchase of one seed took 4.5 s instead of 2.6.

## Further runs

| Run | Result |
|---|---|
| 8,000 fresh simulator seeds, on three successive builds | No failure |
| 2,000 seeds of a patched build that drops appends, ends streams and switches quorums at random | No violation of safety. Seed 7200461 made no progress, because the patch ended its streams faster than a branch could prepare |
| `streams/random_programs.py` on 5, 6 and 9 nodes, under kills and pauses | No violation in 21,150 calls |
| The ignored searches, at bef013f | `ballots_of_two_branches_agree` passed with 33,339,518 states, and `one_branch_survives_any_two_faults` with 10,135,531. `two_attempts_survive_any_fault` exhausted a limit of 14 GB without a verdict, and `two_streams_survive_any_fault` did not run |

A partition that spreads around the hot leader on 200 simulated nodes still leaves a median of over 1 s at offset 7 s in 2 of 6 seeds, and did so in those seeds before. In the one that we traced, the old
leader kept its majority until offset 6 s. Its successor was then saturated by the fetches of waiting queries, and opened its stream 0.8 s after its election.
