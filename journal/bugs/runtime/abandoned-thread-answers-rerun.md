# An abandoned thread's result was taken for that of its rerun

**Finder:** a lead from a tester, a model, that read the code. It has no script, since no known program ignores the CPU limit.

**Symptom.** With an engine that does, a call ended with the result of the execution that the watchdog had abandoned, and the pool took the busy thread of the rerun for idle.

**Cause.** A failure is confirmed by a second execution, which has the same `JobId`. The pool found its worker by that id.

**Fix.** Fetches and results name their thread.

**Test.** `a_stuck_execution_is_aborted_and_its_thread_replaced` in `crates/server/tests/watchdog.rs`, whose new step failed without the fix.
