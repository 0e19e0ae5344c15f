# A task reported `unknown` after its cancellation

**Found by** an independent tester, a model. Scripts: `open/leads/cancelled_task_reports_unknown`.

**Symptom.** 30 of 300 orders learned that a charge may have happened, after `cancelTask` had returned true.

**Cause.** The timeout sent a message, which the cancellation could overtake.

**Fix.** After the timeout, `cancelTask` returns false and ends the task as `failed`. So no outcome follows true, a result follows each `unknown`, and a program that waits for the result after false releases its stock once.
Returning true with that `failed` was rejected, because such a program would release it twice.

**Failed attempt.** The timer first called the reply method in its own transaction. Each timeout then became a commit across vats in the queue's one channel of timers, and a tester showed that 15,000 of them
delayed all tasks by 9 s: `task_timeouts_stop_queue`, which passes again and has no test in CI.

**Test.** "no outcome follows a cancellation, and a result follows each timeout" in `test_api_works`.
