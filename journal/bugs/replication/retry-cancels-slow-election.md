# A retry cancelled an election on slow disks

**Effect.** With syncs of 1.15 s, a failover took 17 syncs instead of 8, depending on the phases of the disks (`failover_takes_a_few_syncs`).

**Cause.** A vote can take four syncs, so a candidate waited for five before its next attempt. But it counted a sync in whole ticks, which is up to 500 ms too
low: five times 750 ms is less than four times 1,150. The new pre-vote discarded the candidacy 0.5 s before the vote arrived.

**Fix.** It also waits for four times the median of the timed syncs, bounded by the count of ticks so that one old sample cannot delay a retry.
