# A rotation of the credential succeeded and left the leaked one working

**Found by** the `operator3` tester, a model: `backup/second_credential_rotation_replaces_nothing`.

**Symptom and cause.** After a `--keep-old` that nobody had finished, the next `--keep-old` took itself for a repeat. It printed that the file was updated, and
`--finish` then kept the credential that was to be replaced.

**Fix.** Only an interrupted command is continued, as for tokens. `rotate cluster-key` still continues any unfinished rotation, because a further key would
outdate the tokens that were already converted. It now says that it creates none.

**Test.** `an_unfinished_rotation_does_not_keep_the_next_from_replacing_the_credential`, seen to fail without the fix.
