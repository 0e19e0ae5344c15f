# Headers from before a restart made a recovery fail with a false cause

- **Finder:** an independent tester, a model.
- **Scripts:** `until_reports_clock_step_after_restart` (a regression), `empty_disk_revives_rollback_error_of_recovery`.

The first object of a series can have the header of a spool file of the previous process.

| Symptom | Cause | Fix |
|---|---|---|
| With correct clocks, `--until` refused some seconds "because the clocks were set back" | That header was older than its predecessor, and the offsets of two processes differ by nanoseconds | The search for steps omits a header without a fence whose hybrid clock has gone back. A step of the wall clock never lowers that |
| `--until latest` said that the archive continues after a rollback, just after a node had started empty | That header had an earlier history, and was a harmless defect. Any later invalidation of the node's reports prolonged it to the present | A defect ends with the node's next valid reports |

Both fixes are in the reader, so they also apply to existing archives.

## Tests

`an_inherited_header_after_a_restart_is_no_step_of_the_clocks` and `an_empty_disk_does_not_revive_the_defect_of_a_spool_file_from_before_the_backup` failed without them.
