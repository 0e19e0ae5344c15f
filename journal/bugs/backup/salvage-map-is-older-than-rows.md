# A salvage combined rows with an older cluster map

- **Finder:** an independent tester, which is a model.
- **Scripts:** `reproductions/salvage_hides_transfer_to_unknown_vat` and `reproductions/salvage_of_older_code_blocks_timers`.

## Symptom

The debits for accounts in the newest vats were restored without the accounts, and no field of the report named them. A timer of a deploy that the salvage lacked blocked all timers of its vat.

## Cause

Without the directory, the catalog and the code come from a node's cached map, which can be older than the entries of the same node's replicas. A participant beyond the catalog counted as whole.

## Fix

- The salvage extends the catalog to the highest vat of which a node has turns, and reads those replicas. It then extends it to the highest vat that a turn or a prepared row names, as salvaged and empty.
  The restored cluster therefore also has every participant of its prepared attempts.
- [A node now stores a deploy before the entries of its code](../deploys/earlier-code-follows-later-code.md), so the latest surviving map has the code of all surviving rows. The script of the timers has no trigger since then.
  The salvage compared the nodes' maps only before it chose its replicas. It now also does so afterwards, and starts again if one is newer.

## Tests

`vats_beyond_the_map_are_salvaged_and_their_partial_transactions_are_listed` and `a_map_that_arrives_during_the_seal_is_used` in `crates/backup/tests/salvage.rs`.

## Costs

- A salvage without the directory always scans the record for unknown vats, for at most 60 s.
- The order of deploys and entries holds from `upgrade finalize` on, and within one history. A timeline in `abandoned_timelines` can name a deploy that the rollback has abandoned.
