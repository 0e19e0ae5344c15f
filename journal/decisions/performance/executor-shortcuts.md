# Three shortcuts of the executor

## Problem

In 0.5.0, a one-timeline call passed a fair queue that was nearly always empty, and wrote and later deleted a row for its result of `undefined`.
An ordinary purchase executed twice: the first execution only found that it needs the catalog's count.

## Gains

The CPU figures are those of prototypes, each switched on and off within one run of `--peer-mix` on 6 nodes (± two standard errors). The counts are from
`tests/costs`, over all replicas.

| Change | Protocol CPU | Counts |
|---|---|---|
| A call runs at once if nothing is queued | −3.6 ± 1.4% | |
| `undefined` has no result row | −3.4 ± 1.2% | A one-timeline call logs 1,152 bytes instead of 1,306 |
| A learned plan fetches first | −3.0 ± 1.3% | An ordinary purchase executes 1.01 times instead of twice |

All three, finished, ran three times beside their predecessor on the same 4 cores of a busy machine: 4 nodes each, `--peer-mix --scale 0.1 --hot-fraction 0 --rate 15000`.

| | Before | After |
|---|---|---|
| CPU µs per transaction | 97, 91, 100 | 89, 82, 99 |
| Purchase p50 in ms | 51, 46, 33 | 44, 31, 25 |
| Logged bytes per transaction | 1,870 | 1,726 |

At a fixed rate, a loop that has less to do iterates more often. So part of a saving shows as latency, and not as CPU time.

## Direct turns

A call bypasses the queue only if the last run has left that empty, and within the 64 steps and 2 ms of one run, which it shares with the ready turns. A slow turn is charged to its
vat. A cheap one only updates the mean cost, because an empty queue forgives all debts anyway, and creating the flow was most of the queue's cost.

The first version, like the prototype, required an empty queue. That failed in two common cases. One query or message in a run sent all later calls through the queue,
and so did the 65th request of an iteration, which is ordinary near the highest rate. Now queued turns only count against the steps, and the requests of up to five runs wait
in their order of arrival. A longer backlog, a slow turn or a slow iteration moves them to the fair queue.

One node on one core ran the full mix without a hot catalog at 15,000/s, in bursts of 120, beside the first version on another core of a busy machine.

| | First version | Second |
|---|---|---|
| Protocol CPU µs per transaction | 45.6, 40.1, 50.2 | 38.2, 37.9, 47.3 |
| Samples in `executor` and `admission` | 7.8, 7.6, 9.1% | 6.2, 6.2, 6.8% |

With bursts of 25 for each shard, three such pairs showed no difference.

## Results in the session's head

[An earlier omission of that row was a bug](../../bugs/clients/repeat-after-acknowledgement.md). So the head row, which every turn rewrites anyway, lists the number and
the digest of up to 4 unacknowledged calls. The acknowledgements that a call carries are applied in the same write.

| Option | Verdict |
|---|---|
| The oldest of a full list gets a row | Chosen. Lost acknowledgements then leave the list, and expire |
| A new call gets a row if the list is full | Four lost acknowledgements would end the saving for that session |
| No acknowledgement, as in the prototype | It cannot tell `undefined` from a deleted result |
| Also for prepared footprints | It changes a stored format for under 1% of a purchase. There the row is also the lock on the id |

The price: a session that ends without acknowledging leaves up to 4 entries of about 18 bytes in each of its heads. The list follows the fields of earlier releases, whose heads decode unchanged.

## Fetch plans

A plan names the fields and the arguments whose objects an execution on guesses has had to fetch. It is followed after 4 such calls, and a needless fetch costs it 3 of at most 8 points.
A deploy ends all plans. The prototype never forgot one, so a method that stopped reading the row would have kept its round trip.

The alternative lets votes return the true rows. That saves 2 of 12 trips, but keeps both executions and adds amendments to every acceptor. On 12 machines the fetch took 7 of a purchase's 70 ms, and latency
followed the load of the threads. So CPU time was preferred, and the alternative was not built.

## Tried with the prototypes, and rejected

| Idea | Result |
|---|---|
| Inputs sorted by stage, 256 turns per run | +0.3 ± 1.0%. A flush holds only a few purchases |
| One message and record for each shard | Not built. 3.5 participants have 3.0 distinct leaders among 9, and frames are already merged |
