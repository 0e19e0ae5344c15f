# Bugs that the simulator found

A seed applies to the commit at which it was found. The first 5,200 seeds of the composed node had 8 failures.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 1890, 7854 | **An acknowledged commit was lost** | A leader counts its own sync before any peer has witnessed it. Back on a copy without that entry, it voted for the replica that also lacked it | A restarted replica first asks where the others' logs end (`replica-identity.md`) |
| 441, 861, with a stub for transactions | A timeline was unavailable for good | A reordered rejection counted as proof that a healthy voter had lost entries. It was removed just after the third voter had lost its disk | The follower decides whether it has lost anything |
| 3115, and about 1 seed in 1,500 | The same | A vat that was founded on two nodes, while the third was down, lost one disk | The survivor takes over, and serves when a second voter has joined |
| 2822 | The same | As above, with the promotion of the third voter in the log and not known to be committed | The survivor commits the promotion, and holds an ordinary election |
| 847 | The same | Only a learner knew that the removal of a voter was committed. The voters still needed three votes of four, and two nodes were gone | A replica without a leader tells the others its commit index |
| 48934 | The same | A founder had crashed before it created its replica, the membership had changed since, and another voter lost its disk. Only a leader could give the founder a replica, and no leader could be elected without it | The founder gets an empty replica that can vote |
| 13325 | The same | A leader committed its own removal. Its node was no longer watched, so it was never suspected | A removed leader does not count as live |
| 578, at f97f2ec | The same | A leader was cut off, too briefly to notice, while its successor replaced one follower. The other follower then lost its disk. Neither could reject the old term, and the leader ignored the pre-votes of the new member, which needed its vote. The commit's change of probes, the first suspect, had only changed what the seed does | A leader steps down when any replica shows a later term |
| 82258 | A move never finished | A learner had every entry but was still in Raft's probe state, in which it is not promoted, and an idle leader probes only followers that lack something | It probes in that state too |
| 4599 | Promise 5: cells stayed locked | An acceptor answered each recovery ballot to the dead leader of a timeline that it did not host. Nothing waits for such an answer, so nothing probed. Acknowledgements of messages had the same fault. On a large cluster this is the usual case | A request names its sender as the leader |
| 15459, 21099 | Promise 5: cells stayed in doubt after the loss of one timeline | The witness was a spare vat that had been placed on a dead node and had never started | Witnesses come from the founding vats |
| 4560, 4527, 4054, 2678 | Group commit never finished | Once a queue's delay passed the roots' timeout, each member was forwarded again. The queue executed only abandoned copies, whose batches were refused | A queue ejects a member at half that timeout |
| 6164 | A node spun at full CPU, and started no new transaction | A transaction that could not join a batch reserved a hot counter in commuting mode. It got the reservation at once, and escrow refused it again, until a prepared addition was decided | It reserves the counter exclusively. The simulator reports such a loop; before, the seed merely never ended |
| 12285 | A node spun | The directory kept waking for the deadline of an expired request that its owner did not poll | Expired requests set no timer |
| 4463, 40870, 43840, 54499 | Transactions on hot cells deadlocked | A queue that waited for a reservation kept its priority when an older member arrived, so it could wait for its own member | The queue starts over with the older priority |
| 2947 | Two channels stopped for good | Each handler sent to the other's full outbox | A full outbox refuses only calls |
| 9626 | A timer was a minute late after a clock step | Distant timers were checked once a minute | Every 10 s |

Only the first bug gave a wrong answer. None was in Paxos Commit, locking or validation; most were in membership changes
and in finding leaders.

## The first 100,000 seeds

Seeds 0 to 99,999 ran in blocks of 5,000, each on the latest commit of its time, from 6377aaf to de17858: eight builds in
all, because the code kept changing. They took 6,138 s of CPU and ran 12.9 million calls and queries. Seven seeds failed, all
for lack of progress or for spinning, with four causes: 4463, 12285, 48934 and 82258 above. Each of the seven passed with
its fix. No single commit has had all 100,000.

After the fix of seed 578, 17,000 new seeds passed on 5251a66 (from 300,000 and 310,000), and 5,000 on 190d543 (from 400,000).

## 100,000 seeds on one commit

Seeds 200,000 to 299,999 ran on 345c6ce in 397 s. None gave a wrong answer, and two failed for lack of progress.

- **251598, fixed in 1c45f76.** A spare had moved away from its founders, one of which was drained. The others reported it
  absent, so the directory marked a live vat as abandoned and never finished its move. Now the destinations must lack it too.
- **299358, fixed.** A move from four voters to three committed its last removal, and the removed replica deleted
  itself. Then the leader lost its disk. One survivor holds the removal's entry and does not know that it is committed, so it
  still needs three of four votes. The other is far behind. The two are a majority of the real membership, and never elect
  a leader. Nothing is lost.

  The removed node's tombstone tells the survivor the committed membership, which equals that of its entry. That is no
  proof that the *entry* is committed: another leader may have committed the same membership at another index. Counting the
  tombstone as a vote is safe from four voters to three, and unsafe from three to two. So a membership now carries the term of
  the leader that proposed it. Equal content then means the same entry, and a replica that holds it commits it.

With both fixes, seeds 500,000 to 599,999 all passed on the code of 88fb184, in 383 s. Seeds 800,000 to 899,999 all passed on the
code of c21b605, in 467 s.

## Stalls of a hot cell after a lost majority

`others_resume_within_2_s_when_any_timeline_loses_its_majority` failed with a call of 2,067 ms. The cause was none of the
suspected waits, but a lost announcement. A sweep of that test, with its five victims per seed, then found five more causes.

| Cause | Fix | Runs | Slowest call | Above 1.5 s |
|---|---|---|---|---|
| Before | | 115 | 2,067 ms | 8 |
| An announcement was lost with a failed relay. A root that missed the last one waited 1.4 s for the next, and one that missed new acceptors kept linking members with the failed ones | A waiting node asks random other nodes. The leader answers such a member with its announcement. A failed aggregator is no relay | 115 | 2,371 ms | 6 |
| A release overtook its reservation on another aggregator, and the queue waited 500 ms for its own abandoned reservation. Also, a batch whose vote had gone to a failed leader waited for its timeout | One aggregator per reservation. Such a batch is recovered when the successor is known | 115 | 1,873 ms | 4 |
| After a stall, the failed node that had caused it was the relay of the replies, so a root's members waited for their link timeout | Relays are the nodes with a recent request | 215 | 2,585 ms | 2 |
| The replacement of a link acceptor was on the same failed nodes, and its leader still answered probes | Acceptors avoid failed nodes, and those of the failed acceptor | 215 | 1,387 ms | 0 |
| One of 500 further runs took 2,277 ms. An ordinary timeline that had announced itself lost its majority, and nobody probes such a timeline for 1.2 s, so a batch waited for it | It is suspected once a replica has returned a request and no announcement follows | 1,015 | 1,736 ms | 3 |

Most slow calls take 1.39 s. That is the link timeout, which a member pays if a relay fails just before it gets the reply. The three
fault tests of `contention.rs` missed their limits in 8 of 63 runs after the first fix, and in none after the last. With
a paused hot leader on 600 nodes (seed 0), the median hot purchase fell from 433 to 146 ms, and the p99 from 2,106 to 1,873 ms.
The p99 rose from 180 to 210 ms with a killed hot leader, and from 118 to 189 ms with a stalled disk, in one run each.

Letting a root ask the hot leader for its announcement was rejected: all roots would ask during its election.

`peak.rs` guards aggregation itself. Without it, 1,200 hot purchases per second never drained after a kill on 125 nodes,
or after a pause on 60. A kill on 60, 100 or 175 nodes did drain, so the size at which it collapses is not a threshold.

## Options for two voters

Not founding a vat on two nodes would have been one line. But a cluster of three with one node down could then create no
vat, which is far more common than the loss of a second disk. A survivor that serves alone was rejected, because it would
acknowledge commits with one copy. The first version of the fix missed that membership changes take effect when applied;
a review found that, not the simulator.

## Regression tests

Random seeds hit these bugs between once in 1,300 and once in 100,000, and any change of the code alters what a seed does. So
each has a scripted test, which was seen to fail with its fix reverted.

| Seeds | Test |
|---|---|
| 1890, 3115, 4599, 15459, 2947, 9626, 6164, 4560, 4463 | `crates/simulator/tests/scenarios` |
| 578 | `crates/replication/tests/cluster/membership.rs` |
| 2822, 847, 48934, 13325, 82258, 299358 | `crates/replication/tests/cluster/stalled_changes.rs` |
| 12285, 251598 | Unit tests in `crates/directory/src`: `exchanges.rs`, `leader/spares.rs` |

The rules of linked members and aggregators were in `crates/simulator/tests/scenarios/link_recovery.rs` of release 0.1.0. Each was turned off by
a temporary switch, and its test then failed:

| Rule | Measure | With it | Without it |
|---|---|---|---|
| A deposed linker's recovery waits for its log | Acceptors that hear of the batch | 0 | 3 |
| A participant's new leader waits before it recovers a member | Batches that the member joins | 1 | 2 |
| An acceptor names a batch to one member at a time | Bytes sent until 100 members are resolved | 0.55 MB | 11.5 MB |
| A member is not repeated for being late | Repeats of 60 members | 0 | 50 |
| A batch does not time out after 200 ms | Acceptors that it reaches | 2 | 3 |
| A root prepares no member while the hot leader is silent | Prepared attempts | 0 | 12 |
| A batch whose vote went to a failed leader is recovered at once | Latency | 120 ms | 518 ms |
| A queue ejects a linked member that holds a row which it reserves | Slowest call | 93 ms | 252 ms |
| Link acceptors avoid the nodes of a failed one | Slowest call | 837 ms | 1,704 ms |
| An aggregator is announced only after it has answered | Slowest call | 31 ms | 578 ms |
| A silent aggregator is replaced | Slowest call | 882 ms | The test fails before it measures |

These have no scripted test: a linker repeats a rejected ballot at once; a requested recovery is repeated; old members are
refused; the leader answers a member with failed acceptors with its announcement; relays are nodes with a recent request; an
announced timeline is suspected after a returned request.

Three first attempts passed without their fix:

- **4560.** The long queue drains either way in a short run. The test now counts batches: 79 for 200 calls, against 301.
- **4463.** 24 bursts on two hot cells, and a sweep of the arrival of an older call, never deadlocked, because a member does not
  reserve rows that are already hot. The row must become hot while the member's frame is on its way, so the test delays that frame.
- **6164.** The retries ran in the background lane, which the test did not count.
