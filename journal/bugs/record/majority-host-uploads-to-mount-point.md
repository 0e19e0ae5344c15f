# A host with a majority of the nodes uploaded to an empty mount point

It was the limit of [an earlier fix](first-upload-to-mount-point.md). The `breakcore3` tester, a model, showed it with `clients/majority_host_uploads_to_mount_point`.

**Symptom.** Three of five nodes started on one host without the volume. After the mount, the archive had none of their vat's 10 turns.

**Cause.** The nodes of one host see each other's files in any local directory, so their majority was no evidence of a shared one.

**Fix.** Those nodes must also be on a majority of the hosts in the members' addresses.

**Cost.** On two hosts, the first upload waits until both have used the location.

**What remained until [the archive got an id](../../decisions/record/archive-id.md).** On a single host, a local directory is a valid archive, and an empty mount point is the same to every system call. Requiring a file that the operator creates would
stop the archives of 0.2.0, and could be done in the mount point too. After the mount the nodes report their missing markers, and the turns are still under the volume.
The script is `clients/single_host_uploads_to_mount_point`.

**Test.** `the_nodes_of_one_host_do_not_confirm_a_directory_for_each_other`.
