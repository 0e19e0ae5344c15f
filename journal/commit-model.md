# The model of the commit protocol

## Problem

`Site` and `Learner` are plain values, so stateright can enumerate them. But a network that keeps every message for ever,
a horizon that rises at any time and leaders that linger multiply each other. The model has to finish.

## Options

Counts are unique states, for 2 participants that are also the first two acceptors, and one witness.

| Version | No recovery, 1 leader change | 1 recovery, no leader change |
|---|---|---|
| One state per interleaving | 46,774 | Not finished in 15 s |
| Each leader is the set of memories that silent steps reach; inquiries and `Closed` are sent from the start | 2,098 | 50,002 |

- The log has no queue of uncommitted entries. An entry commits at once, or its leader is already deposed. This is an
  argument, not a measured comparison: a later commit only delays messages.
- The learner has no state in the model. It runs on every order of the reports, and all its conclusions are announced.
- Replacing a deposed leader's memory with an empty one was expected to collapse the space. With 3 participants, no
  recovery and one leader change it gave 24,029 states instead of 26,937. A wrong guess: most of the cost of a deposed
  leader is in the recoveries that it can start.

## Results

No configuration has a violation, and each reaches commit, abort and forgetting.

| Participants | First acceptor | Recoveries | Leader changes | States | In CI |
|---|---|---|---|---|---|
| 2 | participant | 0 | 3 | 30,156 | yes |
| 2 | witness | 0 | 3 | 33,447 | yes |
| 3 | participant | 0 | 1 | 24,029 | yes |
| 2 | participant | 1 | 0 | 50,002 | yes |
| 2 | witness | 1 | 0 | 37,944 | yes |
| 2 | participant | 2 | 0 | 1,788,322 | no |
| 2 | participant | 1 | 1, and the deposed leader stops | 374,688 | yes |
| 2 | participant | 1 | 1 | 7,216,019 (18 minutes on 10 threads) | no |
| 2 | participant | 2 | 1, and the deposed leader stops | 14,187,036 (9 minutes on 6 threads) | no |

The configuration with 7 million states also reaches a late recovery that chooses to abort a forgotten commit, without
effect.

| Broken obligation of the caller | Violated property | States until found |
|---|---|---|
| Gated messages leave before the commit | A commit has every vote | 8,905 |
| Entries carry no clock | A participant prepares at most once | 1,845 |
| A gated message without writes gets no entry | The learner's conclusion is true | 1,831 |
| A new leader drops the acceptor records | Applied decisions agree | 168,903 |

Those four counts vary a little between runs, because the search is parallel.

## Not covered

- Two recoveries together with a lingering leader, and a recovery with 3 participants, were not run to completion.
- A fifth bug, a new leader that reuses its predecessor's epoch, needs two recoveries and a leader change. A
  breadth-first search found no counterexample in 10 minutes and did not finish, so it was removed. The model therefore
  does not show that the epoch in a ballot is needed.
