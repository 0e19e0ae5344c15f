# A query showed a later turn of a vat without an earlier one

Found by an independent tester (a model), with `reproductions/query_shows_later_turn_without_earlier`.

**Symptom.** Without any fault, about 20% of the answers of a query were the vat's state after no turn of its record. Watches showed such states too.
That breaks promise 3, although each answer was serializable.

**Cause.** A prepared transaction gets its turn when its decision is applied, but its timestamp from its votes. Another can commit in between, with an earlier
turn and a higher timestamp. A snapshot was a prefix of the timestamps only. The new checker showed a second cause: a query saw a stream's batch before
the entry that applied it was committed, and after a failover other turns came first.

**Fix.** The cells that a query has read of a timeline must be its state after some turn.

- Each change in a leader's history has the highest commit timestamp of the turns before it. A footprint that is applied in parts counts from its start.
- A reply that may skip a turn reports a change after every contact, so the query has no proof of its order and must validate. For the first read of a
  timeline the test is exact by row. A later read does not know the earlier ones, and is judged against all turns.
- The validation has the exact cells, and fails if they skip a turn. The query then restarts, and in the end takes reservations, as it did for real-time order.
- A reply waits for the entry of a streamed change, as for any other.

No message has a new form, so a query is ordered as soon as the leaders that it reads run this release.

**Options that were not taken.**

| Option | Why not |
|---|---|
| Record turns in the order of their timestamps | A turn would wait for every earlier prepare of its timeline, also an orphaned one. Not built |
| Raise the snapshot's timestamp until it is a prefix | The higher timestamp must wait for further prepares, whose turns raise it again. Under load that need not end. Not built |
| Judge every read against all turns | Built first. In the simulator's peak of 600 nodes, the median query took about 60 to 75 ms instead of about 40, and the test of that peak failed on three seeds of three |

**Cost.** In `tests/costs`, the median query of a hot row takes 16.5 trips instead of 14.5, all from the wait for the entry, and that test's bounds rose by 2.
A query whose snapshot skips a turn validates and restarts. One of a counter that many calls over several vats add to at once can need reservations. A commit stores
16 more bytes for each changed row in its leader's history.

**Not changed.** A backup or a recovery is still a cut by timestamp. It is one consistent state, and need not be the state after a turn of each vat.

**Tests.** `check_turn_order` compares every query and watch of every simulation with the committed turns. The three `query_shows_no_` tests of
`crates/simulator/tests/scenarios/queries.rs` each failed without their part of the fix. `query_of_a_counter_that_several_timelines_change_constantly_ends_while_they_do` checks progress.
