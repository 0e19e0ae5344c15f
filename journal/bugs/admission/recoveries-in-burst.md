# A burst caused recoveries of attempts that were about to commit

**Found by** `burst_causes_no_recovery_and_its_backlog_ends_within_2_s` (simulator), after the [load rules for a mixed overload](../../decisions/admission/mixed-overload.md).

**Symptom.** With 9,000 payments/s on 24 small machines, 3 of 16 seeds had recoveries, up to 97. No answer was wrong.

**Causes.** A trace of seed 1 showed two.

1. **One timeout covered both phases of a commit.** The participant voted at 4.501 s, received the proposal at 4.861 s, and started a recovery at 5.120 s. The decision arrived
   2 ms later. Dozens of other prepares lasted 600 to 664 ms, and only the jitter of their timeouts prevented more recoveries.
2. **Prefetches bypassed the limits.** A transaction that had waited for one limit took a slot of each leader from which it prefetched, however full. One root had 55 slots
   of a limit of 10, whose leader reported twice its target load.

**Fix.**

- The executor's proposal restarts a participant's recovery timeout. If the executor fails after its proposal, that recovery can start later by the duration of the votes, and a new jitter.
- A prefetch may overdraw a limit only twofold, like a needed fetch. Beyond that it is dropped.

| Build | Recoveries in seed 1 | Other seeds with a recovery | Highest use of a limit of commits in seed 1 | Mean commits of the burst, 16 seeds |
|---|---|---|---|---|
| Before | 1 | 2 of 15 | 7.9 times its size | 8,603 |
| Only the restarted timeout | 55 | 0 of 7 | | |
| Only the bounded prefetches | 1 | 0 of 3 | 2.5 times | |
| Both | 0 | 0 of 15 | | 8,461 |

Seed 14 misses another limit of the test before and after: one call before the burst takes over 250 ms. Neither change was measured on real processes.

A revert of the load rules (c71b1718 and f5a5bd9a) was tried and not taken. One call after the burst was then late, and the test of the wide payments failed.

**Tests.** The burst test, and `attempt_is_not_recovered_while_each_phase_ends_within_the_recovery_timeout`.

**Still open.**

- The 55 recoveries had a third cause. One executor considered the routes to three healthy vats broken, and left seven proposed attempts to their participants. Why it did is not traced.
  An executor could repeat its proposal on a new route instead.
- Some nodes still have steps of about 50 ms during the burst, twice the target, and a prepare can last over 600 ms.
