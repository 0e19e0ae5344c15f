# A cluster that was recovered before a deploy could not create objects for 60 s

**Finder:** an independent tester, a model. **Script:** `open/recovery/recovered_cluster_refuses_creation`.

**Symptom.** After `restore --before-deploy`, calls that created an object of a class that the deploy had migrated or dropped timed out for a minute.

**Cause.** The restored vats had the rows with which that deploy had retired the classes. Each leader took them over, as for a deploy in progress.

**Fix.** A restore omits those rows. They restrict earlier code on other nodes, of which a restored cluster has none, and no deploy of the original can finish in it. The sources of a backfill are retired again from the map.

**Test.** `a_cluster_that_is_recovered_before_a_migration_creates_objects_of_its_class`.
