# The check of a new optional property missed objects with enum flags, and the inputs of tasks

- **Finder:** an independent tester, a model.
- **Script:** `enum_flags_hide_undeclared_property`. The case of tasks has none.

## Symptom

New code read a stored undeclared string as a new optional number, if the object was in a union and had a value such as `Read | Write`, or if it was the input of a pending task.

## Cause

The members of a union were matched as arguments, which refuses a combination of flags. The fields of built-in classes were exempt, although a task holds a caller's value.

## Fix

The members are matched as stored values. Only the outermost object of a built-in field is exempt, because the class writes that itself.

## Tests

`combined_enum_flags_do_not_hide_an_undeclared_property` and `a_new_optional_property_of_a_task_input_does_not_get_an_undeclared_value` in `crates/script/tests/engine/stored_types/earlier_names.rs`. Both failed without the fix.

## Costs and limits

A new optional property of `Input` has a dry run and a backfill of the queues, and a hotfix needs `--accept-change TaskQueue.tasks` for it.
