# Archived objects were overwritten, and a complete backup was reported as failed

**Found by** the `backup` tester, a model: `backup/archived_objects_are_overwritten` and `backup/complete_backup_reported_as_failed`.

**Symptoms and causes.** Replicas that uploaded at once wrote the same name with other block boundaries, by an unconditional write.
The manifest's write was conditional, so after a lost response its repeat failed on its own object.

**Fix.** Both use `Location::create_object`, which creates exclusively, and after an error compares what exists. A file system without
hard links has no exclusive creation, so there it checks and then writes, and two writers at the same instant can still replace each
other's equivalent object.

**Test.** `creating_an_object_again_succeeds_and_never_replaces_it`, which fails with an unconditional write. Both scripts passed three times.
