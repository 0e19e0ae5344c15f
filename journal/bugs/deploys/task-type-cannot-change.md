# The input type of a task queue could never change

**Found by** an independent tester, a model. Scripts: `open/backend/task_type_can_never_change`.

**Symptom.** The refusal asked for a `version` in `TaskQueue`, which no application can edit.

**Cause.** A changed field always needed a step.

**Fix.** For a field of a built-in class, `--accept-change` replaces it, and the dry run checks its stored values against the new type. A task of the earlier type that is enqueued during that dry run is not seen by it, so the manual has the two deploys that avoid this.

**Failed attempt.** Without the confirmation, a hotfix skipped the check, and deleting one call of `create` narrowed the type of its queue. A tester showed both: `hotfix_changes_task_input_unchecked` and `queue_input_is_checked_against_other_queues`.

**Test.** "the type of an input can change once no task has the earlier one" in `test_api_works`.
