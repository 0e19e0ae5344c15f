# A lost timeline left cells of healthy ones locked

**Found by** the `history` tester, a model (D79, D81, K14); the documents had admitted both. Scripts:
`history/k14_restart_without_one_timeline_leaves_healthy_cells_locked` and `history/k14_loss_of_two_acceptors_leaves_healthy_cells_locked`.
The `audit` tester's `history/cut_link_to_holder_is_never_bypassed` ended with the holders.

**Symptom.** All 64 accounts of a healthy vat stayed locked after a restart of all nodes without another vat, or after the loss of two others.

**Cause.** Ballot 0 existed only in the memory of [holders](../../decisions/transactions/short-commit.md). Without them, a recovery could not tell whether the client had been
answered. Even with them, it needed two of three acceptors, and two lost vats could be those two.

## The design

Three properties were required:

1. The loss of any one timeline leaves no lock elsewhere, also if every other node restarts.
2. On 5 or more nodes, the loss of any two leaves no lock in a healthy timeline.
3. A transaction whose own timelines are healthy is decided, whatever else is lost.

One Paxos instance now chooses the decision, and all its state is logged. A quorum is all participants, or the directory with any one participant.
The first kind gives property 3, and ballot 0 uses it, so the directory has no work while nothing fails. The second gives 1 and 2, because
the directory has five replicas. Holders, the choice of acceptors and the root's commit record are gone.

| Considered | Why not |
|---|---|
| Logged votes at three acceptors (c236555) | On 5 nodes, two failures can take two acceptors |
| The root decides alone once it has logged the commit | The loss of the root blocks all others |
| Ballot 0 at the directory and the root | Every commit would pass through one leader |

Four choices keep it small:

- **Nothing is remembered after ballot 0.** If another participant has closed the attempt without a record, ballot 0 has either reached all or was
  never proposed. So a participant's own acceptor has the answer. Only recoveries leave records, and `Finished` has left the normal path.
- **An executor that has not proposed aborts by itself.** Most attempts that meet a failed leader therefore need no recovery.
- **The directory proposes its own ballots.** A participant promises one unasked, so such a recovery is one round trip, and participants do not supersede each other.
- **Only the root talks to all participants,** so a recovery sends a linear number of messages.

The root's ballot and the directory's can still supersede each other. Each such round doubles the interval, and nobody asks a directory that does not answer probes.

A first draft let the root send phase 2 before its own promise was durable, and gated only the decision. A deposed root could then have made a participant accept
`Abort` above a chosen `Commit`. That is now the injected bug `UngatedRootProposal`.

## Which faults must block

A set of timelines cannot tell a lost timeline from one that is cut off and still running. So if two disjoint sets could each decide alone from every
state, one could abort while the other commits: the sets that always decide must intersect pairwise.

Here every set either contains a quorum or is disjoint from one. A set without a quorum either has no participant, and so no lock, or lacks
the directory and a participant, and those two are a quorum. No further set can be allowed to decide without giving up one that does now.

So a participant stays locked exactly while **it reaches neither the directory nor all other participants.** With 5 or more nodes that takes three
failures. On 3 or 4 nodes the directory has three replicas, and two can suffice.

D81's script cuts off 3 of 7 nodes and leaves the directory its majority, so it is no such fault, and it passes. One case became worse: the loss of
the directory with one participant did not block before, if a holder survived.

## Backups and upgrades

A restore can commit an attempt only if a participant has accepted `Commit` within the cut. The live cluster aborts such an attempt only by a recovery, so each
participant counts a recovered abort as a [reversal](../backup/backup-with-aborted-attempt.md). The directory's records are part of the cut.
A salvage without the directory and without a vat's last entries can commit an undecided attempt that this vat never prepared. It [lists that attempt as uncertain](../backup/salvage-lists-completed-transactions.md).

Attempts of 0.2.0 use the ballots of `legacy.rs`, after the poll that this release needed when its holders were gone (`legacy/polling.rs`).

## Cost

| In the simulator | Before | After |
|---|---|---|
| A purchase of 4 timelines in `costs.rs`: trips, sequential syncs | 9, 1 | 12, 2 |
| Its frames and log entries | At most 53 and 9 | 61.2 and 11.6 |
| `bursts.rs`, 600 payments/s of 6 timelines on 24 small machines: median, ms, for two seeds | 38, 37 | 66, 83 |
| Its commits within 2 s of a burst | 5,520; 6,713 | 5,248; 5,706 |

The last row was 2,819 and 3,426 at first, and 4,523 and 5,084 once the windows' target latency rose with the trips, from 300 to 400 ms. The rest comes from
pacing the votes of a busy timeline like its turns. Two other changes were measured at 300 ms and not kept. Sending votes through the executor's relays gave 2,989 and 3,757, and nothing would
notice a failed relay. Bypassing a hub's own relays gave 3,846 and 4,399, and would cost a hub of a large cluster two packets for each attempt.
Under that burst, late probes made executors start recoveries. One that has proposed now waits for a timeline that is only suspected.

## Tests

`recovery.rs` of the simulator has a scenario for each property, and one for the fault that blocks. Those of the first two failed before the fix; the third held already.
`legacy_polling.rs` and `killed_cluster.rs` cover attempts of 0.2.0.

The model checks in every state that each quorum decides after a restart of all processes. Its walks check that without the restart, and find each of 21 injected bugs,
the rarest after 65,905 seeds. The search of a recovery with a deposed leader, which had been ignored, runs in CI. No search has a violation.

| Participants | Ballots | Leader changes | States | In CI |
|---|---|---|---|---|
| 2; 3 | 0 | 3; 1 | 25,396; 12,779 | yes |
| 2; 3 | 1 | 2; 1 | 119,428; 230,709 | yes |
| 2; 3 | 2 | 1; 0 | 111,947; 95,928 | yes |
| 2 | 3 | 0 | 33,291 | yes |
| 2; 3 | 3; 2 | 1 | 924,281; 3,257,121 | no |
