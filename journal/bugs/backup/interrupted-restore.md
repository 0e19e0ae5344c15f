# A restore that was killed in its last step could not be repeated

**Found by** the `leads` tester, a model: `leads/interrupted_restore_leaves_partial_cluster`.

**Symptom and cause.** The staged cluster moves up entry by entry, and a repeat refused the entries that had arrived.

**Fix.** `restore.moving` lists the entries before the first moves. While `cluster.json` is missing, a repeat deletes the listed ones,
unless a file in them is newer than the list: a node that was started by hand may have taken commits. One rename of the whole directory
would be atomic, but fails for a mount point.

**Tests.** `an_interrupted_move_is_removed`, which fails with the rule removed, and `nothing_is_removed_after_a_later_write`. The script
passed three times.
