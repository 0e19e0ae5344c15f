# Nodes uploaded into the mount point of a missing archive volume

**Found by** the `operator` tester, a model: `backup/unmounted_archive_passes_as_empty`.

**Symptom and cause.** A write to a directory creates its parents, and a listing of a missing one is empty. So uploads succeeded, the spools were
deleted, and the archive had a gap when the volume returned.

**Fix.** Each node creates a marker in the archive and stores its name in the data directory (`archive/marker.rs`). It checks the marker before and
after each round of uploads and each listing for a reader. One marker for the cluster would need an exclusive creation, which some network file systems lack.

**Limit.** A node that had never seen the archive could not tell a mount point from a new location, until [a later fix](first-upload-to-mount-point.md).

**Cost.** Two `stat` calls for each round of uploads and each listing.

**Test.** `an_empty_mount_point_is_neither_written_nor_read`, which also applies the message's remedy.
