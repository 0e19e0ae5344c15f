# The age of the restorable point was too high on a node with several shards

**Found by** an independent tester, a model: `open/leads/restorable_age_too_high_after_shard_change`.

**Symptom.** With 3 shards, `vatline_archive_restorable_point_age_seconds` was 2 to 6 s above the real age.

**Cause.** The node added the ages of its shards, like counters. The first guess, that a shard drops the reports of a moved timeline, was wrong.

**Fix.** The highest age counts.

**Test.** `the_oldest_restorable_point_of_the_shards_counts`.
