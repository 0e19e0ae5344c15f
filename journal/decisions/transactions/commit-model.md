# The model of the commit protocol

This is the model of the protocol of 0.1.0, which is in commit c142fa1. [The current one](short-commit.md#the-model) uses its reductions.

## Problem

`Site` and `Learner` are plain values, so stateright can enumerate them. But a network that keeps every message for ever,
a horizon that rises at any time and leaders that linger multiply each other. The model has to finish, also with members
and batches, where one Paxos instance has several names and each name has its own records.

## Making it finish

Counts are unique states. The first two columns have 2 participants that are also the first two acceptors, and a witness.

| Version | No recovery, 1 leader change | 1 recovery | 1 member and its batch, 1 recovery |
|---|---|---|---|
| One state per interleaving | 46,774 | Not finished in 15 s | |
| Each leader is the set of memories that silent steps reach; inquiries and `Closed` are sent from the start | 2,098 | 50,002 | |
| `Finished` and `Forget` go to every acceptor | | 4,136 | 327,296 |
| A change of acceptor records that sends nothing new is silent too | | 2,744 | 10,555 |

- The last step matters because late messages recreate and delete forgotten records, at each acceptor independently.
- The log has no queue of uncommitted entries. An entry commits at once, or its leader is already deposed. This is an
  argument, not a measured comparison: a later commit only delays messages.
- The learner has no state in the model. It runs on every order of the reports, and all its conclusions are announced.
- Replacing a deposed leader's memory with an empty one was expected to collapse the space. With 3 participants, no
  recovery and one leader change it gave 24,029 states instead of 26,937. A wrong guess: most of the cost of a deposed
  leader is in the recoveries that it can start.

## The bug that it found

The first four rules for members in `crates/commit/src/lib.rs` looked sufficient on reading. The first search with one
member and one recovery broke them after 39,118 states:

1. Acceptor 1 accepts ballot 0 of a batch. The vote for acceptor 2 is delayed.
2. A participant recovers under the member's name, and acceptors 2 and 3 choose `Abort`.
3. The batch is recovered at acceptors 1 and 3, and takes over that `Abort`. Acceptor 2 never hears of the batch.
4. Every participant of the member finishes, so acceptor 2 forgets the member.
5. The delayed vote arrives. Acceptor 2 has no record and has not closed the batch, so it accepts, and the batch's
   executor concludes `Committed`.

Without members this cannot happen: a recovery that hears from acceptor 1 commits, and any other reaches acceptor 2 under
the attempt's own name. The fix is the fifth rule: an acceptor refuses ballot 0 of a batch if it has closed a member. So
after an acceptor's election, a batch with members older than its last log entry is decided by a recovery.

## Exhaustive searches

No configuration has a violation, and each reaches commit, abort and forgetting. "Stops" means that a deposed leader does
not keep running.

| Participants of one attempt | First acceptor | Recoveries | Leader changes | States | In CI |
|---|---|---|---|---|---|
| 2 | participant | 0 | 3 | 2,854 | yes |
| 2 | witness | 0 | 3 | 3,184 | yes |
| 3 | participant | 0 | 1 | 796 | yes |
| 2 | participant | 1 | 0 | 2,744 | yes |
| 2 | witness | 1 | 0 | 2,704 | yes |
| 2 | participant | 1 | 1, stops | 19,788 | yes |
| 2 | participant | 2 | 0 | 336,401 | no |
| 2 | participant | 2 | 1, stops | 2,419,265 | no |
| 2 | participant | 1 | 1 | 58,994 (7,216,019 before the last two reductions) | yes |

| Members | Possible batches | Acceptors | Recoveries | Leader changes | States | In CI |
|---|---|---|---|---|---|---|
| 2 | Either member, or both | witnesses | 0 | 0 | 10,196 | yes |
| 1 | 2, with different amendments | witnesses | 0 | 2, stops | 11,063 | yes |
| 1 | 1 | witnesses | 1 | 0 | 10,555 | yes |
| 1 | 1 | linker, participant, witness | 1 | 0 | 9,894 | yes |
| 2 | Both | witnesses | 1 | 0 | 82,297 | no |
| 2, in one timeline | Both | linker, participant, witness | 1 | 0 | 288,689 | no |
| 1 | 1 | witnesses | 2 | 0 | 1,052,001 | no |
| 1 | 2 | witnesses | 1 | 1, stops | 953,357 | no |

A recovery that starts again under the batch's name counts once.

## Random walks

Walks cover up to 3 members, 5 possible batches, and any number of recoveries and lingering leaders. They end without
faults, and then the timers must decide and forget everything, which is the only check of progress. CI runs 5,000 seeds on
each of four topologies, and an ignored test 95,000 more.

The first version lost and repeated single messages at random. It missed the bug above in 200,000 seeds. Delaying whole
classes of messages, such as all that one acceptor gets for one attempt, finds it within 6,000.

## Injected bugs

| Broken rule or obligation | Violated property | Found after |
|---|---|---|
| Gated messages leave before the commit | A commit has every vote | 910 states |
| Entries carry no clock | A participant prepares at most once | 316 states |
| A gated message without writes gets no entry | Conclusions are true | 300 states |
| A new leader drops the acceptor records | Applied decisions agree | About 25,000 states |
| The linker puts a member into two batches | Applied decisions agree | 3 walks |
| The linker recovers a batch before its vote is durable | Applied decisions agree | 1,438 walks |
| An acceptor that knows the batch answers under a member's name | Applied decisions agree | 7 walks |
| An acceptor ignores its members' records at ballot 0 | Applied decisions agree | 89 walks |
| The same in a recovery | Applied decisions agree | 81 walks |
| The linker finishes with a member before its batch | Applied decisions agree | 185 walks |
| The linker aborts a batch because a member aborted | Applied decisions agree | 1,643 walks |
| An acceptor accepts ballot 0 after forgetting a member | Conclusions are true | 5,180 walks, or about 10,000 states |
| A participant drops the amendment | A member has its batch's amendment | 1 walk |
| The linker never finishes with a member | Everything is forgotten | 2 walks |

## What the scenarios found

In release 0.1.0, `crates/simulator/tests/scenarios/linking.rs` ran linked members with their locks, amendments and routing. It found no
violation of safety, and one of promise 5. On 18 nodes with 500 purchases per second, one timeline loses its majority. The
figure is the latency of the slowest call that does not use it.

| Version | Runs above 2 s | Slowest |
|---|---|---|
| No aggregators and no links | 0 of 60 | 1.3 s |
| An aggregator is replaced after 48 frames of the others | 23 of 60 | 6.6 s |
| Quiet aggregators are checked | 8 of 34 | 2.9 s |
| A new aggregator is announced only after it has answered | 1 of 60 | 2.1 s |

The retries after the fault made every participant announce aggregators, often a node that had just failed. A decision
that is lost there keeps a member's locks for its link timeout. The first two rows have 6 seeds, and the others have
up to 12 and spare the hot timeline's leader. With that leader lost together with an acceptor's majority, 2.4 s was seen:
its successor starts a batch before it finds the acceptor lost.

## Not covered

- Two members with every subset as a batch and one recovery did not finish in 7 minutes. Searches with members and a
  lingering leader did not finish in 25 s, and were left to the walks.
- Two recoveries together with a lingering leader, and a recovery with 3 participants, are covered only by walks.
- After the last recovery of its bound, a search drops `Rejected`, so a restart under the batch's name cannot skip rounds.
- A new leader that reuses its predecessor's epoch needs two recoveries and a leader change. A breadth-first search found
  no counterexample in 10 minutes and did not finish. The model therefore does not show that the epoch in a ballot is needed.
- That an amendment stays within the prepared locks is outside the model. Only the simulator tests it.
