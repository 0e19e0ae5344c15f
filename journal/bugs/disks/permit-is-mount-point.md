# A founding permit that was mounted as one file stopped its node

**Finder:** an independent tester, a model. **Script:** `ecosystem/bind_mounted_permit_stops_node`.

**Symptom.** Each node started, stored its first replica, and exited with `Device or resource busy`.

**Cause.** The check at the start tested only the directory, and a mount point cannot be renamed.

**Fix.** The node writes the spent copy, and empties the mounted file. It refuses a read-only mount before it listens, and names the remedy.

**Rejected.** The spent copy alone. Its directory can be a container's own, so the next container would get a valid permit, and could [found the cluster again](mounted-permits-found-cluster-again.md).

**Test.** `a_permit_that_is_a_mount_point_is_emptied_and_gets_a_spent_copy` injects the error of the rename, since a mount needs root.
