# The drain command of 0.2.0 removed a node without copying its record

**Finder:** an independent tester, a model. **Script:** `open/leads/drain_by_earlier_command_loses_record`.

**Symptom.** Three drains exited with 0 and said that the data directories could be deleted. They had the last copies of a call's record.

**Cause.** The command copies the record between `StartDrain` and `DrainNode`. That of 0.2.0 sends only `DrainNode`, which the directory accepted.

**Fix.** The directory refuses `DrainNode` for a member that no `StartDrain` has named, and asks for the current command. It no longer removes an empty node by itself, so a drain that the old command had begun also waits for the copy.

**Cost.** The commands of 0.1.0 and 0.2.0 cannot drain a node. Tests that sent only `DrainNode` now send both requests.

**Test.** `a_drain_that_was_not_started_is_refused_and_changes_nothing`.
