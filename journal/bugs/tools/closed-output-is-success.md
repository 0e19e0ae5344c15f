# A closed output turned a failure into exit status 0

**Found by** an independent tester, a model. Script: `open/tools/closed_output_turns_failure_into_success`.

**Symptom.** `vatline test | head -n 1` exited with 0 despite a failing test, and `node drain --domain` with nodes left.

**Cause.** Any failed write to a closed pipe ended the command with success.

**Fix.** `print_line` drops the line, so the work and the status do not depend on the reader. Only commands whose work is their output use `print_stream_line`, which ends them. Status 141 was rejected, because it would leave a drain half done.

**Test.** `a_closed_output_ends_only_a_stream`.
