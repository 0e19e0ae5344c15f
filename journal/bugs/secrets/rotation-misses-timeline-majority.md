# A rotation succeeded while a vat's majority still had the old secret

**Finder:** the `access` tester, a model. Script: `access/rotation_misses_partitioned_majority`.

**Symptom:** two of five nodes, which were two of a vat's three replicas, were cut off. `rotate token` printed "The old tokens are
refused", and 10 s later the old token committed a withdrawal through them, while the new one got 403.

**Cause:** the command needed a majority of the nodes, but each timeline's leader alone checks tokens.

**Fix:** before its first change and after each version, the command reads the directory's catalog and requires that the confirming
nodes are a majority of every timeline, in both configurations of a move. `--force`, which only `rotate certificates` had, skips
that for nodes that have stopped for good, and the command then states the exception.

**Cost:** no rotation without `--force` while a timeline has lost its majority.

**Test:** `a_rotation_needs_a_majority_of_every_timeline` (end to end), which fails with the binary of 0.2.0.
