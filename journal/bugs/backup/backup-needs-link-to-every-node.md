# One cut link between the command and a node prevented every backup

Found by the `storage` tester, a model, with `backup_needs_link_to_every_node`. Release 0.2.0 has it too.

**Symptom.** The command could not reach one healthy node. After 70 s it failed with "no replica was sealed".

**Cause.** Only a leader that gets the command's requests seals its timelines, holds its answers and vouches for its decisions.

**Fix.** A node that answers relays the requests to each one that does not, unless it suspects that node. Rows are read from the other
replicas, so the command must still reach one replica of each timeline itself.

**Cost.** If a node is silent, each cut takes one more round trip, or 3 s if the relaying node does not suspect it.

**What remained.** With the cut link and unbroken moves, 7 of 11 attempts left one or two timelines unsealed, and 1 of 5 backups failed.
The others restored correctly. [A later fix](backup-blocked-by-unfinished-move.md) removed the 3 s between the pins and the cut.

**Test.** `a_backup_needs_no_link_to_a_node_that_its_peers_reach` in `crates/cli/tests/end_to_end/backup.rs` failed before the change.
