# Containers on new volumes founded existing vats again

**Finder:** independent testers, which are models. **Scripts:** `open/upgrade/mounted_permits_found_empty_vats` and `open/leads/refounded_directory_empties_vats`.

**Symptom.** The nodes of the directory restarted on empty volumes, with the permits of their read-only configuration. Beside a surviving node, committed calls then read `aborted`.
Without one, the empty cluster was healthy, gave an empty backup, and answered repeats with `object_destroyed`.

**Cause.** The trace of a spent permit was on the lost volume. Only the directory's own nodes had to agree that it was new. Its first leader then took the survivor's map, with the deployed code,
and let every new disk cover all vats. A vat beyond the map counted as absent although nothing was deployed.

**Fix.**

- A permit counts only after every founder has sent the founding version of the map, and ends with any later version. The leader lets no disk cover the vats of a later map.
- A permit expires after 24 hours. Time is the only difference between a first start and the loss of all volumes.
- Before the first deploy no request for an unknown vat gets a final answer. `status` and `backup` fail if the cluster directory has the root token of a deploy.

**Rejected.** Waiting only for the reachable founders: one that returns later would spread its map to the empty vats. Mounting the permits only at `helm install`: the pods keep that template until the next upgrade.
Refusing every backup before the first deploy: such a backup is valid, and tries out a new location.

**Cost.** The directory now waits for all founders, which the documents already required of a first start. A first start after 24 hours needs an edit of the permits, and 0.4.0 cannot use the new ones.

**Limit.** Permits of earlier releases never expire. While the permits are valid, the loss of all founders' volumes still founds an empty cluster. By reading, an added node that survives can then give it the old map.

**Tests.** `no_timeline_is_founded_again_while_any_founder_has_its_disk` has 24 seeds. `expired_permits_found_no_cluster_until_the_operator_extends_them` and
`permits_that_return_do_not_replace_the_cluster_with_an_empty_one` run the commands.
