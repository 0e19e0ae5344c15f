# A query saw a client's second transaction without its first

Found by the `history` tester, a model (D20, K21). Script: `history/query_sees_second_write_without_first`.

## Symptom

A client incremented A, got the answer, and incremented B. A query returned `[A, B] = [3, 4]`. The documents allowed that under clock skew,
but leader changes alone make the hybrid clocks differ.

## Cause

The query read A's timeline at a timestamp that B's node had not reached. The first call then committed above that timestamp, and the second
below it, before the query arrived there.

## Fix

No choice of timestamp helps: B's leader cannot tell that call from one that was acknowledged before the query began. So a query now answers
only with a proof (`read_order.rs`), which compares readings of one process's clock and nothing else. It tries three things in turn.

| Step | It suffices if | Price |
|---|---|---|
| The clock readings that the root had already received | The included changes are older than those, or all on the node that was contacted last | None |
| A validation of the cells that were read, with a new confirmation of each leader | They have since changed on at most one node, or only through its stream | 4 trips |
| After two more snapshots, or at once in the background lane: reservations of the fetched ranges, which end when the new snapshot is requested | No older transaction passes them | Writers of those rows wait until the prepared ones are decided, and one round trip |

The reservations are no part of the proof, so their expiry or a new leader costs only another try. Some waiting is needed: if a client
alternates between two nodes without a pause, no number of reads shows how its calls interleave.

The guarantee is about what a query shows, directly or through the reads of a transaction that it shows. Queries are still left out of the
checkers' graph of strict serializability, where a chain can also pass through an anti-dependency in a timeline that the query never read.

Rejected on paper:

| Design | Why not |
|---|---|
| Leaders hold their acknowledgements until all are contacted | A root elsewhere acknowledges, so they would hold votes, for which the query itself waits |
| All nodes hold their answers | It takes a message to each node for each query, and every node must be up |
| Running the query as a call | It would have the limits of a commit, and lock its rows for its whole execution |
| Validating rows instead of cells | Each play of a popular right in Furlong would fail the audit of its sales |

## Cost

Measured by `tests/costs.rs`, whose bounds rose accordingly:

| | Bound before | Now |
|---|---|---|
| `auditSale` on 30 nodes that rarely talk | 6 trips, 22 frames | 10 trips, 34.8 frames |
| The same beside 900 hot purchases/s, median | 9 trips | 13 trips |
| Its p99 | That of purchases, 15 trips | 19 trips |

The first version validated every timeline. On 600 nodes, a root has heard from few others, so each query of a hot row started again and asked its
leader four times. `hot_leader_and_its_successor_survive_the_packets_of_600_nodes` then collapsed after the failover. A root that lacks recent
readings now reads hot rows in a round of their own, and validates only the others.

A long query over rows that keep changing executes at least twice. Each packet between transaction layers updates a map of clock readings.
A query of one timeline normally needs no validation.

## Tests

The simulator's `check_observed_order` and the fault tests' `query snapshots` now reject this in every run.
`query_does_not_see_the_second_of_two_sequential_calls_without_the_first` failed before the fix.
`query_of_rows_that_change_constantly_in_three_timelines_ends_while_they_change` guards against starvation.
