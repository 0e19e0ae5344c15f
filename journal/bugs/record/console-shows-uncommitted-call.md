# `vatline logs` had the lines of a call that aborted

**Found by** the `core4` tester, a model. Script: `history/cut_off_leader_logs_aborted_call`.

**Symptom.** A leader that had just been cut off logged `balance=101` for a call whose outcome was `aborted`. No committed state had that balance.

**Cause.** [The earlier fix](console-shows-torn-read.md) published the lines of a commit in one timeline when its entry was proposed. A change of leader can discard that entry.

**Fix.** Those lines wait for the entry's commit, like the answer. So do those of a batch that a sequencer commits directly.

**Cost.** A deposed leader drops them even if its successor commits the entry. They stay in memory for one round of replication.

**Test.** `call_has_no_line_until_a_majority_has_logged_it` fails without the fix. No test loses a sequencer's direct batch.
