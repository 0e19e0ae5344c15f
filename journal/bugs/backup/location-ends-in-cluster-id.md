# A recovery did not find an archive whose `location` ends in the cluster's id

**Found by** an independent tester, a model, by reading. It has no script.

**Symptom.** `restore --archive` and `archive prune` reported an empty archive.

**Cause.** Both accept `LOCATION` and `LOCATION/CLUSTER_ID`, and told them apart by the end of the name alone.

**Fix.** Such a name counts as the cluster's own directory only if it contains no archive under that id.

**Test.** `a_location_that_ends_in_the_cluster_id_is_found_with_and_without_a_second_one`, which failed before.
