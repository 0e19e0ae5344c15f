# A task reported `unknown` after its cancellation

**Found by** an independent tester, a model. Scripts: `open/leads/cancelled_task_reports_unknown`.

**Symptom.** 30 of 300 orders learned that a charge may have happened, after `cancelTask` had returned true.

**Cause.** The timeout sent a message, which the cancellation could overtake.

**Fix.** The timer calls the reply method in its own transaction, so it precedes the cancellation or finds no task. Refusing a cancellation after the timeout was rejected, because cancelling on `unknown` is its main use. A final `failed` was rejected, because an order that has handled its cancellation would release its stock twice. If that method throws, the dead letter is now `reportTimeout` of the queue.

**Test.** "no outcome follows a cancellation" in `test_api_works`.
