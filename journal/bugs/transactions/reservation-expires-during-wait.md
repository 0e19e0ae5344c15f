# A call starved when its waits outlasted its reservations

**Found by** simulator seed 57010674 at d97d768, with a `reservation_timeout` of 50 ms. Its test was deleted when the seed passed, and the hang was traced only after 0.4.0.

**Symptom.** No call committed from 15 s on. The oldest call lost over 60 rounds of reservations, although it waits for no younger one.

**Cause.** A reservation waits for prepared attempts, also for younger ones. In that seed they held their locks for 150 to 400 ms. The reservations of an inline call are not renewed, so
those in its other timelines ended during the wait, and younger calls prepared there. A waiting reservation also ends between two repeats of its fetch, and the call then loses its turn.

Later code no longer collapses with that seed's settings: 400 seeds on hot cells passed, and so did 100 s of seeds with five times the load. But it still had the cause.
In the test below, calls that wait for slow disks lock the two cells of a third call in turns.

| Lease | Sync delay | Duration of that call, for three start times | With the fix |
|---|---|---|---|
| 500 ms, the default | 300 ms | 5.6, 1.5, 1.2 s | 4.5, 1.5, 1.2 s |
| 50 ms | 300 ms | Unanswered after 30 s, each time | 4.2, 3.6, 4.8 s |

No user can change the lease. With the default and syncs of up to 1.2 s, no call took over 5.7 s.

**Fix.** A call that is older than `Timeouts::streamed_attempt`, 2.4 s by default, and whose round has outlasted its leases, repeats that round with the renewed leases of a long execution.
Its later rounds have them too. A younger call is left as it was, since it may only be waiting for a failover.

**Failed attempt.** Extending the leases after two long rounds left 4 of 6 cases above 20 s. A round that keeps losing its turn never ends, so it was not counted.

**Cost.** Such a call keeps its other cells reserved for up to its age, at most 10 s, while it waits. If its node fails, they stay reserved for as long as those of a long execution do.

**Test.** `call_commits_while_slow_calls_lock_its_two_cells_in_turns` (simulator). There is no script.
