# On 6 nodes, the loss of the hot timeline locked healthy accounts

**Found by** the `streams` tester, a model (D78). Script: `streams/lost_sequencer_locks_accounts_on_six_nodes`.

**Symptom.** The three nodes of a hot timeline were killed. The directory kept its majority, and 16 of 16 accounts on the other nodes stayed locked.

**Cause.** The stream had all six nodes as mirrors, and the witness must fence four. `rank_mirrors` counted only the loss of a smallest majority
of the sequencer's nodes: neither all of them, nor one more process.

**Fix.** The rank counts those losses too, and seven mirrors are a candidate beside three and six. A search to which some invited
nodes do not answer plans again among those that did, because any subset of a wide set used to be accepted.

| Nodes | Mirrors, if too few nodes are independent | Any three lost nodes |
|---|---|---|
| 6 | The three outside the sequencer's timeline | Leave no lock if the directory survives |
| 7, 8 | Six or seven | Leave no lock if the directory or the sequencer survives |

**Cost: on 6 nodes the loss of the directory can now block a hot object,** as it already could on 5 (D80). No choice of mirrors avoids that. Put the
sequencer on nodes 6, 1 and 2, and the directory on 1 to 5, and cut {6, 1, 2} from {3, 4, 5}. Neither side can tell the cut from the death of the other.
This bug requires the directory's side to close the stream. The old behavior let the sequencer's side keep committing. With both, the closure would abort
acknowledged commits. The same holds for each of the 7 cuts into two triples that separate those two majorities. We chose the side that the guarantees
had promised. Serving both would take quorums that include the participants, each of which is on only one side.

On 7 nodes the same argument leaves one fault: all three nodes of the sequencer and a fourth, which is the other side of a lost directory.

**Tests.** `stream_faults::any_three_nodes_that_take_the_hot_timeline_leave_no_lock_elsewhere` tries each such triple on 6, 7 and 8 nodes, and fails without the fix.
`hot_object_of_a_small_cluster_outlives_any_majority_of_the_directory` ran on 6, 7 and 9 nodes. It now runs on 7, 8 and 9, and its case of 6 nodes is
kept unchanged as an expected failure.

**Later,** [quorums that include the participants](hot-object-blocks-without-directory.md) replaced this choice of mirrors, and removed its cost.
