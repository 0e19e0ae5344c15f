# A mirror that returned did not decide the pending batches

The `strictness7` reviewer, a model, found it by reading an exemption in the stream model. It has no script, and was shown only in the model.

**Symptom.** The mirror and the directory are lost. The participants choose batch 0, and batch 1 waits for a lost participant.
The mirror returns, but batch 1 keeps its locks until the directory or that participant returns. No answer is wrong.

**Cause.** A mirror accepts batches in order, and the sequencer repeated only the pending ones. So the mirror never got batch 0.

**Fix.** While the sequencer recovers a stream with its participants, it repeats every batch that it retains. It has sent each of them before,
so the mirror sees only what a late duplicate could already deliver. No message or format changed. The added traffic was not measured.

**Test.** `mirror_catches_up_on_a_retained_batch_that_was_chosen_without_it` failed without the fix at seed 725.

## What remains

The sequencer deletes batch 0 once its participants have applied it, and then nothing fills the mirror's gap. So the fix helps only for a short time,
or if a participant of batch 0 is lost too. `known_issue_mirror_catches_up_on_a_forgotten_batch` shows that.

The sequencer could retain such batches until the stream is decided, or tell the mirror to skip them. The first needs a durable mark on the batch, and the
second changes what a closure may omit. Neither was attempted, for lack of time to review it.
