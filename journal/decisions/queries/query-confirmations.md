# A query waits for one confirmation of its leaders

## Problem

A query of four vats took 10 trips: the request and the answer, 4 to read, and 4 to validate. In both rounds each leader first asked its followers.

## Decisions

**The rows precede the confirmation.** The leader starts its fence as before, sends the rows at once, and reports the confirmation in a second reply. That arrives while
the root executes and validates. No result or failure leaves earlier. If the reply is late, the root asks for it. If that epoch has ended, the query restarts without deferring.

**A validation asks the leader and one follower in parallel.** The read names the leader's fastest follower. The leader checks that the two are still a majority in that term,
and the follower that it still has that term and knows its leader. Otherwise the leader confirms as before: with four or five voters, during a step to two, or if the follower
refuses or is late. The majority is the membership's own, so a host with two voters counts only with both.

**Two waits remain.** A validation that names a follower still waits for the tentative decisions that it shows. And a query restarts if a confirmation is the first news of a deploy.

`crates/replication/tests/model` checks both decisions exhaustively (67,142 and 1,338,360 states). Simulated trips, from `tests/costs/queries.rs`; the runs are deterministic:

| | Before | After |
|---|---|---|
| `auditSale` on 30 idle nodes | 10 | 6.1, in 32 frames |
| Of a hot row on 9 nodes, median | 17 (bound) | 12.9 |
| Its p99 above that of the purchases | 6 (bound) | 2.5 |

**Cost.** A follower that fails between the read and the validation delays the query until the root's first probe, where the leader used to hedge within a few round trips.

| Rejected on paper | Why |
|---|---|
| The last round asks every leader for the first confirmation | Two frames instead of one, also when no validation is needed, and a long query would need the same leaders at its end |
| The root sends the fence to the follower | It saves two frames a vat. But the leader's and the follower's syncs of their fence ceilings would be sequential, and fences would get a second path |
| The root asks both followers | Two more frames a vat |
