# The `backup` command of 0.1.0 never ended

**Found by** the `backup` and `clients` testers, which are models: `backup/old_command_backup_never_ends` and
`clients/old_backup_command_never_ends`.

**Symptom.** Against newer nodes it looped without output, and three such commands took all pins.

**Cause.** From the testers' reading: it resets the directory's source in each round, and newer nodes report the directory as sealed,
so every round seemed to bring new rows.

**Fix.** `Begin` names a protocol version, and a node refuses any other with a message that asks for the nodes' binary. That includes
the command of 0.2.0, which would keep an unchecked cut. The new command likewise refuses older nodes.

**Test.** `the_backup_command_of_an_earlier_release_is_refused`, which fails if the version is ignored. Both scripts passed three times,
and the first also takes a backup with the new command afterwards.
