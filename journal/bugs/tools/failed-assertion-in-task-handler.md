# A failed assertion in the handler of a task passed its test

**Found by** an independent tester, a model. Script: `open/tools/failed_assertion_in_task_handler_passes`.

**Symptom.** `assertEqual` failed inside the handler of `cluster.runTasks`, and `vatline test` printed `ok`. An assertion on a watch that the test did not await never ran.

**Cause.** `runTasks` took every error except `TaskFailure` for a retryable failure of the worker. The runner ended as soon as the body had returned.

**Fix.** Assertions throw a class of their own, which `runTasks` throws again. After the body has returned, pending watches get their remaining values. A generator function is refused as a body.

**Test.** `failing_tests_are_reported_with_their_positions` and `a_generator_function_is_no_test`.
