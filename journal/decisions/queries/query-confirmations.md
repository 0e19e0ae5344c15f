# A query waits for one confirmation of its leaders

## Problem

A query of four vats took 10 trips: the request and the answer, 4 to read, and 4 to validate. In both rounds each leader first asked its followers.

## Decisions

**The rows precede the confirmation.** The leader starts its fence as before, sends the rows at once, and reports the confirmation in a second reply. That arrives while
the root executes and validates. No result or failure leaves earlier. If the reply is late, the root asks for it. If that epoch has ended, the query restarts without deferring.

**A validation asks the leader and one follower in parallel.** The read names the leader's fastest follower. The leader checks that the two are still a majority in that term,
and the follower that it still has that term and knows its leader. Otherwise the leader confirms as before: with four or five voters, during a step to two, or if the follower
refuses or is late. The majority is the membership's own, so a host with two voters counts only with both.

Simulated trips, from `tests/costs/queries.rs`. The runs are deterministic.

| | Before | Rows first | And a direct follower |
|---|---|---|---|
| `auditSale` on 30 idle nodes | 10 | 8 | 6 |
| Its frames | 35.4 | 37.9 | 34.7 |
| Of a hot row on 9 nodes, median / p99. Purchases have a p99 of 15.6 to 15.8 | 14.5 / 19.6 | 14.5 / 19.6 | 12.5 / 17.6 |
| Sent 0 to 15 trips after a purchase of its right, on 30 nodes: mean; restarts per query | 10.3; 0.16 | 9.5; 0.04 | 8.8; 0.04 |
| The same with hot purchases | 32.2; 0.56 | 33.2; 0.56 | 31.7; 0.54 |

The targets for hot rows, 11 trips and the p99 of a purchase, are missed. Nothing was timed on real machines.

**Cost.** A follower that fails between the read and the validation delays the query until the root's first probe, where the leader used to hedge within a few round trips.

| Rejected on paper | Why |
|---|---|
| The last round asks every leader for the first confirmation | Two frames instead of one, also when no validation is needed, and a long query would need the same leaders at its end |
| The root sends the fence to the follower | It saves two frames a vat. But the leader's and the follower's syncs of their fence ceilings would be sequential, and fences would get a second path |
| The root asks both followers | Two more frames a vat |

## Why queries restart

Furlong audits the order that it has just sent, so nearly every query meets its purchase. With ordinary purchases all 25 restarts of 160 queries were failed validations, and queries sent
within two trips of the purchase gained most. So the vote probably committed between the read and the validation, and that interval is now shorter.

With hot purchases, 57 of 87 restarts repeat reads whose intervals end below the timestamp (`refresh_snapshot`), and 30 follow a failed validation. This is not fixed:
`known_issue_query_of_a_running_hot_purchase_rarely_restarts`. The likely cause, from the code: a root without recent clock readings reads the cold rows first, without naming the sequencer.
Those leaders then wait for the branch's decision and raise the timestamp to its batch, while a leader that has not yet committed its vote ends its interval below it.

## Next steps

1. Name the sequencer in the first round also when the hot rows are deferred, so that the cold leaders can skip the branch.
2. Let the root name its own attempts that it has not yet proposed or submitted. Nobody can have seen those, so a validation may ignore them.
3. Send the sequencer's reply without a relay, and measure the hub's packets.
4. `known_issue_slow_writers_beside_wide_queries_commit_within_1_s` and the allocations of a query were not examined.
