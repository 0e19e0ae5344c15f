# A salvage listed transactions as partial that the restore completed, and omitted partial ones

**Found by** the `backup` fixer, a model: in eight runs of `salvage_load.py`, salvages listed 43 transactions, and 3 were partial after the restores.
An operator who repaired from the list would have paid twice. The script is `backup/salvage_lists_completed_transactions`.

**Symptoms.** In six runs of the script, three of them `--without-directory`, 47 of 570 listed transactions were whole, some in every run. 15 partial ones
were in no list, 14 of them without the directory. That had been [a lead](../transactions/locks-after-lost-timeline.md).

**Cause.** The search compared only committed turns. A turn that a salvaged replica had prepared counted as missing, although recovery often commits it.
A transaction that was only prepared had no turn, and one whose root was only prepared had no list of participants.

**Fix.** The command decodes the prepared attempts, branches and batches in the rows that it copies (`transaction/src/prepared_turns.rs`), and joins them
with the committed turns by their tag (`backup/src/partial.rs`).

| The salvage has | List |
|---|---|
| A committed turn, and a participant that has neither committed nor prepared | Partial |
| A committed turn, and every other participant has committed it or accepted that commit, and the directory has accepted no abort | None |
| Any other prepared turn, if a participant or the directory is salvaged | Uncertain, with the tag and the undecided timelines |

The second row matters because decisions are logged late. Without it, the last transactions of idle vats were uncertain, and
`a_salvage_finds_the_turns_in_the_log_of_a_refuted_disk` failed.

**Why some stay uncertain.** Acceptors that have lost entries can disagree, so the result can depend on whether the root or the directory recovers first.
Streams are not predicted at all, since that would repeat their recovery. The restored cluster's record has the answer under the tag.
No surviving turn says whether a missing participant was written or only read, so a transaction that lost only a read is listed as partial too.

**Cost.** A salvage holds the prepared rows of all timelines in memory. The commit path and the stored formats are unchanged.

**Tests.** Those of `partial.rs`, `the_rows_of_a_cut_name_its_prepared_attempt` and `the_rows_of_a_cut_name_its_pending_batch_and_branches`.
