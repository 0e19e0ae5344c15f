# A call whose timeout was shorter than the watchdog's got no outcome

**Lead.** A tester, a model, once saw no outcome for a call that the watchdog had ended.

**Cause.** An exceeded limit is final only after [a second execution on a snapshot](../transactions/unvalidated-failures.md), and no execution started after the deadline.
The watchdog needs 30 s, and the default HTTP timeout is 10 s. So every repeat of the id abandoned one thread and was refused, and 16 such threads make a node refuse all long calls.

**Fix.** After `limit_exceeded`, a client's call executes again regardless of its deadline. If that execution returns, the deadline applies again, so it cannot commit late.

**Rejected.** Accepting the first failure would abort calls for torn reads. Extending the deadline would let a call commit long after its client has given up.

**Test.** Two steps of `a_stuck_execution_is_aborted_and_its_thread_replaced`, with an engine that ignores its CPU limit. The first failed without the fix. No real program was used, so 0.3.0's binary was not run.

**What remains, by reading.** If the call reads cells that keep changing, the validation of its snapshot can fail, and each restart abandons another thread. The third restart holds its reservations.
