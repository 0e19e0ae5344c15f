# The write barrier aborted correct calls

- **Finder:** a tester of [the barrier](state-outlasts-call.md), a model.
- **Script:** `applications/library_checks_abort_correct_calls`. It passed three times running after the fix.

| Symptom | Cause | Fix |
|---|---|---|
| 5,000 tried calls within a tried call exhausted the heap | Each kept its copy of one growing array until the outer call ended | A call that succeeds keeps only the copies that the outer call lacks |
| Freezing a zod default that two objects stored aborted | It counted as a [change of a shared value](library-value-shared.md) | A change of attributes is undone, but is no change of the value |
| A named property of a library's `Uint8Array` survived a failed call | Only the buffer was saved | The view is saved too |

The last was the only miss among 91 kinds of change.

**Tests.** In `crates/script/tests/engine/library_state.rs`: `a_tried_call_retains_one_copy_of_what_its_tried_calls_change`, `freezing_a_shared_value_is_no_change`
and a case of `a_failed_tried_call_leaves_no_change_in_a_library`. All failed without the fix.
