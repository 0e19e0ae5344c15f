# An old disk confirmed its node's retired secrets

**Finder:** the `review4` reviewer, a model. **Script:** `access/old_disk_confirms_retired_credential`.

**Symptom.** A node missed a rotation, and returned on a disk from when it was the only member. While its peers were down, it gave the new credential a final 403.
In the test it also served the old one.

**Cause.** A node [confirms its secrets](node-with-outdated-secrets.md) with the majority of some timeline. It took the replicas from the map of the unchecked disk, in which it was that majority.

**Fix.** Nothing is confirmed before the disk's check has ended.

**Cost.** A starting node confirms only once each peer has answered or is suspected.

**Refuted.** Two dead nodes that were once a vat's majority returned together, cut off from the others. They confirmed nothing, after a kill and after a pause.

**Test.** `an_old_disk_that_names_no_other_member_does_not_confirm_its_own_secrets` fails without the fix.
