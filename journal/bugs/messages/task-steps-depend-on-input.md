# One deep input blocked a task queue, and large inputs ended its workers

**Found by** an independent tester, a model. Scripts: `open/backend/nested_input_blocks_task_queue`, `open/backend/lease_renewal_ends_worker`, `open/leads/expired_lease_strands_tasks` and `open/backend/renewal_postpones_task_retry`.

**Symptom.** An input of 98 levels was accepted, and then aborted every claim. Renewing 24 MiB of inputs ended the worker, or left a dead letter that stranded the tasks. A renewal after a failure replaced the delay of the retry with a lease.

**Cause.** Every step rewrote the task with its input, a claim nests that deeper than the row does, and a wait did not record its purpose.

**Fix.** The row of a task is written once, and its state has a small row of its own, which says whether it is leased. A timer has at most 64 tasks. `enqueueTask` refuses an input that no claim can return; one that 0.4.0 has stored ends as `failed`, before any attempt. A task of 0.4.0 gets its state row at its next step, so nothing is converted. That ran on data of the real release. The cost is one more written row for each task. The private methods now start with `#`, since a subclass could replace them.

**Regression.** The first check of the depth enumerated references, which aborts, so no input could hold one. A tester found that with `task_input_with_reference_aborts`.

**Test.** `tasks.test.ts` in `test_api_works`.
