# One harness for the scripts on real processes

**Problem.** `reproductions/` had 12 harnesses and 228 scripts, of which CI ran 9. The others could break unnoticed, and two loads had: one imported a file that did not exist, and one
copied a restored data directory, which nodes no longer trust. CI also built release 0.2.0 for a single script.

**Decision.** The directory keeps the open bugs and 8 loads. They use the harness that gives each node a network namespace, since only that can drop packets by direction.
It gained several clusters, restores and added nodes from the harness of the backup loads. The script that needed 0.2.0 became an expected failure in `crates/directory`.

**What was checked before the deletion.** A text search matched each script's note and journal entries with the project's tests. For 208 it found the name of a test that exists, and for 8 a test file.
That shows a test for the bug, not one with the same trigger. The other 12 were looked up by name:

| Scripts | Result |
|---|---|
| Six on rolled-back disks | They have tests in `storage` and `replication` |
| Four on overridden initializers and removed fields | Those subjects have tests in other names |
| `step_returns_in_subclass` | It concerned the analysis of `migrate`, which no longer exists |
| `backup_after_outage_stalls_commits` | An experiment of 5 minutes, [without a test](../../bugs/backup/backup-after-outage.md) |

Older journal entries name scripts as `DIRECTORY/NAME`. Commit 8bcf3f8b has them all.
