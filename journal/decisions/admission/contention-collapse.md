# A backlog that outlasted its cause

## Problem

In the [fault tests](../testing/fault-tests.md#contention-collapse), a fault of a few seconds tipped a healthy load into calls of 5 s
and more, for as long as the load lasted. It reproduces with seven nodes and the load generator on two cores.

The wide read-only call was the suspect, because removing it ended the collapse. A trace of the phases of each call that
took over 900 ms showed something else: ordinary transfers that were ejected from a batch twice as incomplete, and then ran
alone. Each account appends to a map at the key `++entryCount`. In a batch the count is newer than at the root, so the
member needs an entry that nobody has fetched. Alone, such a call needs one round to reserve and another to fetch the new
key, and it competes with the queue for reservations. Nothing bounded how many did so. The wide call was not traced
separately; presumably it starts such backlogs, as a fault does.

## Changes

| Change | Reason |
|---|---|
| When 4 calls of a root have been in conflict for 750 ms, it ends the newer ones that have a conflict (`backlog.rs`) | The oldest still finish, and a call without a conflict is never refused. One that is in doubt is answered `Interrupted`. |
| A client that cannot report `overloaded` waits for half the call's age, up to 1 s | It resent every 40 ms |
| A member assumes that an entry which it lacks is absent | Its prepare validates that. It may only if it used another entry of that timeline, and not after 3 ejections, because a wrong assumption aborts the batch. |
| Messages for a suspected node go through a replica of the directory | With one link cut, two leaders called each other's timelines unavailable, and a merged queue stalled all its members |

Not built:

- Running a read-only call as a query. It would lose strict serializability under clock skew.
- A limit on the number of waiting calls instead of their age. It would refuse harmless bursts.
- A timeout in each call. A call whose client has left still runs to its end if it is among the 4 oldest.

The constants 4, 750 ms and 3 were not tuned.

## Measurements

Development profile, on a shared machine with a load average of 20 to 40. Every run began with 2 to 7 s of slow answers and
`timeline_unavailable` before any fault, in all versions. That is unexplained, did not occur on ten cores, and is included.

Each step, one run each, at 400/s on 32 accounts, on two cores, with four faults. Group commit also changed between them.

| Version | Operations whose first request committed | Took 4 s or more |
|---|---|---|
| Before | 24% | 2,156 of 8,026 |
| Bounded backlog and client backoff | 31% and 37% (two runs) | 983 of 9,338; 692 of 7,474 |
| Absence assumed only if the root had found an entry absent | 32% and 52% (two runs) | 493 of 8,796; 117 of 6,971 |
| Absence assumed if the root had used any entry | 58% | 204 of 7,724 |

The first rule for absence was a wrong guess. Under contention the root has a stale count, so the entry that it fetches
already exists. With the final rule the p90 was back under 100 ms about a second after a fault.

Before (1414013) and after (0a93d41), side by side, at 200/s on 216 accounts, on two cores each:

| Seed | p90 before | p90 after | 4 s or more, before | After |
|---|---|---|---|---|
| 1 | 1,149 ms | 1,583 ms | 68 | 174 |
| 2 | 5,002 ms | 921 ms | 1,420 | 62 |
| 3 | 3,788 ms | 1,026 ms | 521 | 61 |

With seed 1 the old version did not collapse, and the new one was worse, because of its slow start.

The route around a cut link, by itself, on four cores, with four cuts in each run:

| Seed | Slowest one-timeline write, without | With | Wrong `timeline_unavailable`, without | With |
|---|---|---|---|---|
| 0 | 3,018 ms | 1,341 ms | 251 | 22 |
| 1 | 3,343 ms | 1,574 ms | 241 | 40 |
| 2 | 2,274 ms | 1,823 ms | 337 | 34 |

## Open

- The cost on the benchmark's hot path was not measured. It is one ordered-set entry per forwarded call, and one peer
  lookup per message.
- Only the process fault tests exercise the assumption of absence. The simulator's application has no such keys.
- The route around a cut needs a suspicion, so it works only between nodes that share a timeline. A node that is dead
  and suspected costs the directory's replicas the frames that they pass on in vain.
