# The watchdog charged other threads' CPU time to an execution

**Finder:** the `review` tester, a model.

**Symptom.** Under HTTP load, a call that computed for 14 s of its 20 s failed with "still running after cpu_time=30s".

**Cause.** The watchdog divided the CPU time of all threads but the protocol thread among the running jobs.

**Fix.** It reads each worker's own clock, with `pthread_getcpuclockid`. On systems other than Linux it counts its own checks of a running job, which
is at most wall time; that branch was not run.

**Test.** In `a_stuck_execution_is_aborted_and_its_thread_replaced`, a job sleeps while an abandoned thread uses twice the timeout. It was aborted before.

**Script:** `review/watchdog_aborts_legal_execution`. It passed five of six runs. In the other, on saturated cores, the call itself took over 20 s of
CPU time, which the script reports as a failed setup.
