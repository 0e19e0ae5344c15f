# Discarded turns were shown as committed, and hid their replacements

**Problem.** [Epochs](discarded-turns.md) filtered only the turns that a source read, and only if a leader had listed them. Reading the code found six ways around that after an accepted rollback.

| Path | Wrong answer |
|---|---|
| A search without a leader | A discarded call was listed as `committed`. With `--id` and a target, the command even succeeded |
| `timeline turns --node` or `--archive` | Neither asked for epochs |
| `timeline turns --from` | It printed archived turns before it compared their digest with the nodes' |
| `timeline turns --follow`, or a long scan | It continued at its index in the new history |
| A search by period | A source skipped a file by its times, or all earlier turns by a run's start clock. A discarded file thus vouched for the indexes of its replacements |
| A salvage | It decided prepared attempts from the turns of any surviving node |

**Decision.** One rule: a source returns or skips a turn only if a turn of the same file proves that its history equals the leader's up to there. A turn with index i, in an
epoch that the leader ends at j, proves that up to the smaller of the two (`EpochEnds::count_common_turns`). A leader proves it from its rows, so its runs need no turn.
A salvage takes the epochs from the rows that it copies. Whatever is read without epochs has `is_unverified`, and is never shown as `committed`.

| Option, none of them built | Why not |
|---|---|
| Read each skipped file for its epoch | A search by period would read the whole archive. So indexes and object names have the last turn's epoch. Those of 0.3.0 have none, which correctly means 0 |
| Refuse every read without a leader | The record is needed most before a salvage, and an archive must be readable when its cluster is gone |
| Take the epochs from any trusted replica | A node that has missed the rollback trusts its own disk |
| Write each rollback to the archive | The archive can be unreachable then, or be a copy, so the absence of a marker proves nothing |

**Cost.** `record OBJECT --id ID` for a vat without a majority now fails after its output. `timeline turns --node` waits up to 5 s for a leader.

**Tests.** `no_turn_of_a_vat_without_a_leader_is_shown_as_committed`, `an_archive_that_has_outlived_a_rollback_serves_no_discarded_turn` and `a_period_skips_no_turn_because_of_a_discarded_one`.
