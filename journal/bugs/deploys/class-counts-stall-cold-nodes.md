# `migration status` stalled every node whose vats were not cached

**Found by** an independent tester, a model. **Script:** `open/stress/migration_status_stalls_cold_nodes`.

**Symptom.** With 7,000 vats and reads of 2 ms, all calls stopped for 9 s, and the nodes held thousands of elections.

**Cause.** The answer read the class counts of every led vat on the protocol thread, in one step. So did the steps of a deploy and of a backfill.

**Fix.** A leader loads its class counts with its other first reads, and its cache keeps them. Other threads load the counts of idle vats, and the rows of the search that ends a retirement.
Loading the counts of led vats for each question was rejected: it can outlast the survey, whose result would then list healthy vats as unavailable.

**Cost.** One further read for each election, and one cached row for each leader.

**Test.** `status_reads_no_file_for_the_counts_of_led_vats`.
