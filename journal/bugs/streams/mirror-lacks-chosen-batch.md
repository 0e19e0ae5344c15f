# A mirror that returned did not decide the pending batches

The `strictness7` reviewer, a model, found it by reading an exemption in the stream model. An independent tester, a model, then showed it on 10 nodes: `open/leads/returned_mirror_releases_no_locks`.

**Symptom.** The mirror and the directory are lost. The participants choose batch 0, and batch 1 waits for a lost participant.
The mirror returns, but batch 1 keeps its locks until the directory or that participant returns. No answer is wrong.

**Cause.** A mirror accepts batches in order, and the sequencer repeated only the pending ones. So the mirror never got batch 0.

**First fix.** While the sequencer recovers a stream with its participants, it repeats every batch that it retains. It has sent each of them before,
so the mirror sees only what a late duplicate could already deliver.

## What remains

Nothing since the second fix. After the first, the sequencer still deleted batch 0 once its participants had applied it, and then nothing filled the mirror's gap.

**Second fix.** A stream that has ended deletes no batch while one is pending. Only the mirror chooses the batches of an open stream, so it has all that were deleted earlier.
A new leader treats every stream as ended, so the rule needs no durable mark. No message or format changed.

**Test.** The model's condition `WITHOUT_WITNESS` no longer exempts a mirror that lacks a deleted batch, in any search or walk.
`mirror_catches_up_on_batches_that_were_chosen_without_it` fails without the second fix. An exhaustive search of its topology was stopped after 9 minutes, without a violation.

**Cost.** The batches of an undecided stream stay in the sequencer's rows, within the bound of 6 MiB that they had while it was open, and are repeated to the mirror. That traffic was not measured.
