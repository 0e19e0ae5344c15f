# `vatline logs` showed part of a transaction

**Finder:** the `review3` reviewer, a model. **Script:** `applications/discarded_execution_logs_torn_read`.

**Symptom.** Two fields were equal in every committed state, and 80 comparisons logged 20 times that they differed.
The documents of 0.2.0 admitted this, and that a retry can print twice. They promised nothing else about such lines.

**Cause.** An engine passed its lines to the log when an execution ended, before its stale or guessed reads were validated.

**Fix.** The lines follow the verdict. `execute_turn` moves them to the workspace, and the root keeps those of its latest execution. It publishes them
when it answers with that execution's verdict, or with a limit that was exceeded on a snapshot. In a stream the root's execution is only a prediction, so
the sequencer keeps the lines of each batch and publishes them when it applies the batch. No message or row has changed.
`vatline dev` still prints the executions that it discards on purpose, with their mark.

**Cost.** A call that is refused or never finishes logs nothing. A root that loses the decision of an attempt drops its lines, since the outcome
that it then finds may be another attempt's. A new sequencer lacks those of its predecessor's batches. Logging them with the vote would keep them, but
the log of lines is not durable either.

**Tests.** Both in `end_to_end/console_lines.rs` fail if lines are published at the end of the execution, one with `read/0/0/1 0 1`. They cover
commits, queries, thrown errors, large commits, exceeded limits and streams. In one run, 1,915 of 1,920 hot calls were streamed, and each call had exactly its line.
