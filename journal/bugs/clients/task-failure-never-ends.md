# A declined task repeated for ever

**Found by** an independent tester, a model. Scripts: `open/backend/task_failure_with_error_never_ends` and `open/reports/commonjs_task_failure_repeats_task`.

**Symptom.** A `TaskFailure` did not end its task if its `data` was an `Error`, or if it came from the CommonJS build and the worker from the ES module.

**Cause.** A report that could not be sent became a request for a retry. Each build has its own classes.

**Fix.** A failure is sent again without its data. Errors carry a brand from `Symbol.for`, and both builds share their maps of references. A result that cannot be sent still repeats the task, since `failed` would be false.

**Test.** "a failure of the CommonJS build ends its task, although its data cannot be sent".
